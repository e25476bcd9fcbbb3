package cluster

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
)

var tlsOptions = regexp.MustCompile(` ssl| (crt|alpn|verify|ca-file|verifyhost|sni) \S+`)

// StartHAProxy runs packaging/haproxy.cfg in front of the cluster, and returns its URL. Without Options.HTTPS it omits TLS.
// Otherwise it changes only the addresses and the paths of the certificates, and the pairs of old and new text in replacements.
func (c *Cluster) StartHAProxy(replacements ...string) (endpoint string) {
	c.t.Helper()
	endpoint, _ = c.StartReloadableHAProxy(replacements...)
	return endpoint
}

// StartReloadableHAProxy is like StartHAProxy. reload starts a second process, which asks the first to stop gracefully.
func (c *Cluster) StartReloadableHAProxy(replacements ...string) (endpoint string, reload func()) {
	c.t.Helper()
	binary, err := exec.LookPath("haproxy")
	prerequisite.RequireClient(c.t, "haproxy", err)
	address := formatAddress(ReservePorts(c.t, 1))
	scheme := "https://"
	template := "global\n  maxconn 400\n" + readProjectFile(c.t, "packaging/haproxy.cfg")
	if c.CertificateFile == "" {
		scheme = "http://"
		template = tlsOptions.ReplaceAllString(template, "")
	} else {
		// HAProxy finds the key by the name of the certificate.
		require.NoError(c.t, os.Symlink("key.pem", c.CertificateFile+".key"))
	}

	serverLineOffset := strings.Index(template, "  server node01 ")
	require.Positive(c.t, serverLineOffset)
	common, serverLine := template[:serverLineOffset], template[serverLineOffset:]
	content := strings.NewReplacer(
		":443", address, "8999", strconv.Itoa(ReservePorts(c.t, 1)),
		"/etc/haproxy/s3.pem", c.CertificateFile, "/etc/haproxy/skerry-ca.pem", c.CertificateFile,
	).Replace(common)
	for server, url := range c.Endpoints {
		content += strings.NewReplacer(
			"node01.example.org:9000", strings.TrimPrefix(url, scheme), "node01.example.org", "localhost", "node01", formatServerName(server),
		).Replace(serverLine)
	}
	content = strings.NewReplacer(replacements...).Replace(content)
	path := filepath.Join(c.t.TempDir(), "haproxy.cfg")
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))

	startProcess := func(arguments ...string) (pid string) {
		command := exec.CommandContext(c.t.Context(), binary, append([]string{"-db", "-f", path}, arguments...)...)
		command.Stderr = c.t.Output()
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(c.t, command.Start())
		c.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
		return strconv.Itoa(command.Process.Pid)
	}
	pid := startProcess()
	endpoint = scheme + address
	c.WaitUntil(commandTimeout, func() error {
		response, err := c.HTTPClient.Head(endpoint + "/-/health/ready")
		if err == nil && response.StatusCode != http.StatusOK {
			return fmt.Errorf("readiness through HAProxy: status=%d", response.StatusCode)
		}
		return err
	})
	return endpoint, func() { pid = startProcess("-sf", pid) }
}

// SetS3Options adds lines such as "drain_delay: 2s" to the section s3 of a cluster with Options.HTTPS.
func (c *Cluster) SetS3Options(lines ...string) {
	c.t.Helper()
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(c.t, err)
	before, after, found := strings.Cut(string(content), "\ns3:\n")
	require.True(c.t, found, "the configuration has no section s3")
	require.NoError(c.t, os.WriteFile(c.ConfigFile, []byte(before+"\ns3:\n  "+strings.Join(lines, "\n  ")+"\n"+after), 0o600))
}
