package cluster

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
)

const kubernetesStartTimeout = 5 * time.Minute

// Kubernetes is a real API server on loopback, without nodes. It is the OpenID Connect issuer of its service accounts.
type Kubernetes struct {
	// URL is also the issuer's.
	URL             string
	CertificateFile string

	t             testing.TB
	directory     string
	arguments     []string
	adminToken    string
	client        *http.Client
	signingKeys   []string // files, oldest first
	stopAPIServer func()
}

// StartKubernetes returns once anonymous clients can read the issuer's keys.
func StartKubernetes(t testing.TB) *Kubernetes {
	for _, program := range []string{"etcd", "kube-apiserver"} {
		_, err := exec.LookPath(program)
		prerequisite.RequireClient(t, program, err)
	}
	port, directory := ReservePorts(t, 3), createDataDirectory(t)
	k := &Kubernetes{
		URL: "https://" + formatAddress(port), CertificateFile: filepath.Join(directory, "certificate.pem"),
		t: t, directory: directory, adminToken: rand.Text(),
	}
	keyFile, tokenFile := filepath.Join(directory, "key.pem"), filepath.Join(directory, "tokens.csv")
	k.client = &http.Client{Timeout: commandTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: WriteCertificate(t, k.CertificateFile, keyFile)}}}
	require.NoError(t, os.WriteFile(tokenFile, []byte(k.adminToken+",admin,admin,system:masters\n"), 0o600))
	etcdURL, peerURL := "http://"+formatAddress(port+1), "http://"+formatAddress(port+2)
	k.startProgram("etcd", "--data-dir", filepath.Join(directory, "etcd"), "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)
	k.arguments = []string{
		"--etcd-servers", etcdURL, "--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1", "--secure-port", strconv.Itoa(port),
		"--tls-cert-file", k.CertificateFile, "--tls-private-key-file", keyFile, "--token-auth-file", tokenFile, "--authorization-mode", "RBAC",
		"--service-account-issuer", k.URL, "--endpoint-reconciler-type", "none", "--service-cluster-ip-range", "192.0.2.0/24",
	}
	k.RotateSigningKey()
	k.create("/apis/rbac.authorization.k8s.io/v1/clusterrolebindings", `{"metadata": {"name": "issuer-discovery"},
		"roleRef": {"kind": "ClusterRole", "name": "system:service-account-issuer-discovery"}, "subjects": [{"kind": "Group", "name": "system:unauthenticated"}]}`)
	k.waitUntilKeysArePublic()
	return k
}

// RotateSigningKey restarts the API server with a new key. It keeps publishing the earlier ones.
func (k *Kubernetes) RotateSigningKey() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(k.t, err)
	keyFile := filepath.Join(k.directory, fmt.Sprintf("signing%d.pem", len(k.signingKeys)))
	require.NoError(k.t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	k.signingKeys = append(k.signingKeys, keyFile)
	k.arguments = append(k.arguments, "--service-account-key-file", keyFile)
	isRestart := k.stopAPIServer != nil
	if isRestart {
		k.stopAPIServer()
	}
	k.stopAPIServer = k.startProgram("kube-apiserver", append(k.arguments, "--service-account-signing-key-file", keyFile)...)
	k.waitForSuccess("/readyz", k.adminToken)
	if isRestart {
		k.waitUntilKeysArePublic()
	}
}

// CreateServiceAccount also creates its namespace.
func (k *Kubernetes) CreateServiceAccount(namespace, name string) {
	k.create("/api/v1/namespaces", fmt.Sprintf(`{"metadata": {"name": %q}}`, namespace))
	k.create("/api/v1/namespaces/"+namespace+"/serviceaccounts", fmt.Sprintf(`{"metadata": {"name": %q}}`, name))
}

// IssueToken returns what a pod finds in a projected volume.
func (k *Kubernetes) IssueToken(namespace, name, audience string) string {
	var reply struct{ Status struct{ Token string } }
	encoded := k.create("/api/v1/namespaces/"+namespace+"/serviceaccounts/"+name+"/token", fmt.Sprintf(`{"spec": {"audiences": [%q]}}`, audience))
	require.NoError(k.t, json.Unmarshal(encoded, &reply))
	return reply.Status.Token
}

func (k *Kubernetes) startProgram(program string, arguments ...string) (stop func()) {
	log, err := os.CreateTemp(k.directory, program+"*.log")
	require.NoError(k.t, err)
	defer log.Close()
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr, command.Env = log, log, []string{"GOMAXPROCS=2"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(k.t, command.Start())
	stop = func() {
		_ = command.Process.Kill() // Both calls fail if the process was stopped before.
		_ = command.Wait()
	}
	k.t.Cleanup(func() {
		stop()
		if output, err := os.ReadFile(log.Name()); err == nil && k.t.Failed() {
			k.t.Logf("end of the output of %s:\n%s", program, output[max(0, len(output)-2000):])
		}
	})
	return stop
}

func (k *Kubernetes) waitUntilKeysArePublic() { k.waitForSuccess("/openid/v1/jwks", "") }

func (k *Kubernetes) waitForSuccess(path, token string) {
	require.EventuallyWithT(k.t, func(t *assert.CollectT) {
		_, err := k.sendRequest(http.MethodGet, path, token, "")
		assert.NoError(t, err)
	}, kubernetesStartTimeout, pollInterval)
}

func (k *Kubernetes) create(path, body string) []byte {
	reply, err := k.sendRequest(http.MethodPost, path, k.adminToken, body)
	require.NoError(k.t, err)
	return reply
}

func (k *Kubernetes) sendRequest(method, path, token, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(k.t.Context(), method, k.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := k.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s %s: status=%d: %s", method, path, response.StatusCode, reply)
	}
	return reply, err
}
