// Package adminclient calls the admin API of a cluster over HTTP.
package adminclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/internal/base/resolver"
	"skerry/internal/config"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
)

// Client calls the admin API of whichever server answers first.
type Client struct {
	cluster *config.Config
	// endpoints are the URLs among which each request selects one.
	endpoints []string
	resolver  *resolver.Cache
	http      *http.Client
	// signers has the current root key, followed during a rotation by the previous one.
	signers []*sigv4.Signer
	// firstSignerIndex is that of the last successful request, so that polling does not repeat a failed login.
	firstSignerIndex *atomic.Int64
}

// certificateReadTimeout bounds how long a hung filesystem delays a command.
const certificateReadTimeout = 5 * time.Second

// NewClient returns a Client that signs with the root key. It trusts the system's
// certificate authorities and the configured certificate, if this machine has it.
func NewClient(cluster *config.Config) (*Client, error) {
	transport := &http.Transport{}
	if cluster.S3.TLSCertificate != "" {
		roots, err := x509.SystemCertPool()
		if err != nil {
			return nil, err
		}
		certificate, err := clock.CallWithTimeout(certificateReadTimeout, func() ([]byte, error) { return os.ReadFile(cluster.S3.TLSCertificate) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read s3.tls_certificate %q: %w", cluster.S3.TLSCertificate, err)
		}
		roots.AppendCertsFromPEM(certificate)
		transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	}
	c := newClient(transport, cluster.ListRootKeys(), cluster.S3.Region)
	c.cluster = cluster
	for _, server := range cluster.Servers {
		c.endpoints = append(c.endpoints, server.S3URL)
	}
	return c, nil
}

// Connect returns a Client that needs no configuration file. The endpoint is the URL of a server or
// of a load balancer, and must have a certificate that the system trusts.
func Connect(ctx context.Context, endpoint string, key config.Credentials) (*Client, error) {
	endpoint = strings.TrimSuffix(endpoint, "/")
	parsed, err := url.Parse(endpoint)
	if err != nil || endpoint != "http://"+parsed.Host && endpoint != "https://"+parsed.Host {
		return nil, fmt.Errorf("endpoint %q: expected a URL such as https://node01.example.org:9000", endpoint)
	}
	c := newClient(&http.Transport{}, []config.Credentials{key}, config.DefaultRegion)
	c.endpoints = []string{endpoint}
	public, err := sendQuery[admin.PublicConfig](ctx, c, "config", nil)
	if err != nil {
		c.Close()
		return nil, err
	}
	c.cluster = public.ToConfig()
	return c, nil
}

func newClient(transport *http.Transport, keys []config.Credentials, region string) *Client {
	addresses := resolver.NewCache(context.Background(), net.DefaultResolver.LookupHost)
	dial := addresses.WrapDial(resolver.LimitDial(resolver.DialTCP, dialTimeout))
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	c := &Client{resolver: addresses, http: &http.Client{Transport: transport}, firstSignerIndex: new(atomic.Int64)}
	for _, key := range keys {
		c.signers = append(c.signers, sigv4.NewSigner(key.AccessKey, key.SecretKey, region))
	}
	return c
}

// Config returns the cluster's configuration. After Connect, it has only the fields of admin.PublicConfig.
func (c *Client) Config() *config.Config { return c.cluster }

// Close closes the Client's connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// GetStatus calls admin.CommandServer.GetStatus. If no server answers, the state is Unavailable.
func (c *Client) GetStatus(ctx context.Context) (*health.ClusterStatus, error) {
	const attemptCount = 3
	for attempt := 1; ; attempt++ {
		// The selected server can stop or pause after it has answered the probe.
		attemptContext, cancel := context.WithTimeout(ctx, probeTimeout+admin.StatusTimeout)
		status, err := sendQuery[*health.ClusterStatus](attemptContext, c, "status", nil)
		cancel()
		if unreachable, ok := errors.AsType[*NoServerError](err); ok && c.cluster.Topology != nil {
			return admin.ReportNoServer(c.cluster, unreachable.Causes), nil
		}
		// Commit 586ee3e reports no problems, failure tolerance or layout, and their zero values would be false.
		if err == nil && status.Problems == nil {
			return nil, fmt.Errorf("%s reports the state %s, but its release is too old for further details; use the binary of that release",
				status.ReportedBy, status.State)
		}
		if _, isNetworkError := errors.AsType[*url.Error](err); !isNetworkError || attempt == attemptCount {
			return status, err
		}
	}
}

// GetLoad calls admin.CommandServer.GetLoad.
func (c *Client) GetLoad(ctx context.Context) (admin.LoadReport, error) {
	return sendQuery[admin.LoadReport](ctx, c, "load", nil)
}

// ListPeers calls admin.CommandServer.ListPeers.
func (c *Client) ListPeers(ctx context.Context) (admin.PeerReport, error) {
	return sendQuery[admin.PeerReport](ctx, c, "peers", nil)
}

// ListLocks calls admin.CommandServer.ListLocks.
func (c *Client) ListLocks(ctx context.Context, request admin.LockRequest) (admin.LockReport, error) {
	return sendQuery[admin.LockReport](ctx, c, "locks",
		url.Values{"limit": {strconv.Itoa(request.Limit)}, "contended": {strconv.FormatBool(request.Contended)}})
}

// LocateObject calls admin.CommandServer.LocateObject.
func (c *Client) LocateObject(ctx context.Context, request admin.LocateRequest) (admin.ObjectLocation, error) {
	return sendQuery[admin.ObjectLocation](ctx, c, "locate",
		url.Values{"bucket": {request.Bucket}, "key": {request.Key}, "version_id": {request.VersionID}, "verify": {strconv.FormatBool(request.Verify)}})
}

// MeasureUploads calls admin.CommandServer.MeasureUploads.
func (c *Client) MeasureUploads(ctx context.Context) (admin.UploadReport, error) {
	return sendQuery[admin.UploadReport](ctx, c, "uploads", nil)
}

// ListKeys calls admin.CommandServer.ListKeys.
func (c *Client) ListKeys(ctx context.Context) ([]admin.Key, error) {
	return sendQuery[[]admin.Key](ctx, c, "keys", nil)
}

// CreateKey calls admin.CommandServer.CreateKey.
func (c *Client) CreateKey(ctx context.Context, request admin.KeyRequest) (admin.Key, error) {
	return sendCommand[admin.Key](ctx, c, "keys/create", request)
}

// RevokeKey calls admin.CommandServer.RevokeKey.
func (c *Client) RevokeKey(ctx context.Context, id admin.KeyID) (admin.KeyID, error) {
	return sendCommand[admin.KeyID](ctx, c, "keys/revoke", id)
}

// ReplaceDisk calls admin.CommandServer.ReplaceDisk.
func (c *Client) ReplaceDisk(ctx context.Context, request admin.DiskRequest) (health.DiskStatus, error) {
	status, err := sendCommand[health.DiskStatus](ctx, c, "disk/replace", request)
	if request.AllowsDirectory && isAllowsDirectoryUnknown(err) {
		request.AllowsDirectory = false
		return c.ReplaceDisk(ctx, request)
	}
	return status, err
}

// DrainServer calls admin.CommandServer.DrainServer.
func (c *Client) DrainServer(ctx context.Context, request admin.DrainRequest) (admin.DrainReport, error) {
	return sendCommand[admin.DrainReport](ctx, c, "drain", request)
}

// DeclareLost calls admin.CommandServer.DeclareLost.
func (c *Client) DeclareLost(ctx context.Context, request admin.DiskRequest) (admin.LostDiskReport, error) {
	return sendCommand[admin.LostDiskReport](ctx, c, "disk/declare-lost", request)
}

// SetThrottle calls admin.CommandServer.SetThrottle.
func (c *Client) SetThrottle(ctx context.Context, limits pace.Limits) (admin.ThrottleReport, error) {
	return sendCommand[admin.ThrottleReport](ctx, c, "heal/throttle", limits)
}

// StartSweep calls admin.CommandServer.StartSweep.
func (c *Client) StartSweep(ctx context.Context, request admin.SweepRequest) (admin.SweepReport, error) {
	return sendCommand[admin.SweepReport](ctx, c, "heal/sweep", request)
}

func sendQuery[Reply any](ctx context.Context, c *Client, name string, query url.Values) (Reply, error) {
	target := url.URL{Path: name, RawQuery: query.Encode()}
	return sendRequest[Reply](ctx, c, http.MethodGet, target.String(), nil)
}

func sendCommand[Reply, Request any](ctx context.Context, c *Client, name string, request Request) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	return sendRequest[Reply](ctx, c, http.MethodPost, name, body)
}

// rejectedKeyError is the message of a server that does not accept the Client's key.
type rejectedKeyError string

func (e rejectedKeyError) Error() string { return string(e) }

// removedServerError is the message of a removed server that leaves a command to the members.
type removedServerError string

func (e removedServerError) Error() string { return string(e) }

// sendRequest skips servers that reject the key, so that one wrong cluster.yaml cannot prevent its own diagnosis.
// It also skips removed servers that refuse the command.
func sendRequest[Reply any](ctx context.Context, c *Client, method, target string, body []byte) (reply Reply, err error) {
	var rejection error
	for candidates := slices.Clone(c.endpoints); len(candidates) > 0; {
		endpoint, err := c.selectEndpoint(ctx, candidates)
		if err != nil {
			return reply, cmp.Or(rejection, err)
		}
		reply, err = sendToEndpoint[Reply](ctx, c, endpoint, method, target, body)
		_, isRejected := errors.AsType[rejectedKeyError](err)
		_, isRemoved := errors.AsType[removedServerError](err)
		if !isRejected && !isRemoved {
			return reply, err
		}
		rejection = err
		candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == endpoint })
	}
	return reply, rejection
}

func sendToEndpoint[Reply any](ctx context.Context, c *Client, endpoint, method, target string, body []byte) (reply Reply, err error) {
	response, err := c.openResponse(ctx, endpoint, method, target, body)
	if err != nil {
		return reply, err
	}
	defer response.Close()
	err = json.NewDecoder(response).Decode(&reply)
	return reply, err
}

// openResponse returns the body of a successful response. During a rotation it tries both root keys:
// a server learns the current one only when it restarts, and the previous one needs quorum and is revoked in the end.
func (c *Client) openResponse(ctx context.Context, endpoint, method, target string, body []byte) (response io.ReadCloser, err error) {
	firstIndex := int(c.firstSignerIndex.Swap(0))
	for offset := range c.signers {
		index := (firstIndex + offset) % len(c.signers)
		response, err = c.openSignedResponse(ctx, c.signers[index], endpoint, method, target, body)
		if err == nil {
			c.firstSignerIndex.Store(int64(index))
		}
		if _, isRejected := errors.AsType[rejectedKeyError](err); !isRejected {
			break
		}
	}
	return response, err
}

func (c *Client) openSignedResponse(ctx context.Context, signer *sigv4.Signer, endpoint, method, target string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, endpoint+admin.APIPrefix+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	signer.Sign(request, sigv4.HashPayload(body))
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var failure admin.ErrorResponse
	isFromServer := json.NewDecoder(response.Body).Decode(&failure) == nil
	if !isFromServer {
		failure.Message = fmt.Sprintf("%s answered %s", endpoint, response.Status)
	}
	switch code := response.StatusCode; {
	case code == http.StatusBadGateway, code == http.StatusServiceUnavailable, code == http.StatusGatewayTimeout:
		return nil, unavailableError(failure.Message)
	case isFromServer && code == http.StatusUnauthorized:
		return nil, rejectedKeyError(failure.Message)
	case isFromServer && code == http.StatusMisdirectedRequest:
		return nil, removedServerError(failure.Message)
	case !isFromServer && code == http.StatusNotFound:
		return nil, fmt.Errorf("%s for %s; if it runs an older release than this binary, upgrade the servers first or use their binary", failure.Message, request.URL.Path)
	case isFromServer && code == http.StatusGone:
		return nil, fmt.Errorf("%w: %s", fs.ErrNotExist, failure.Message)
	}
	return nil, errors.New(failure.Message)
}
