package cluster

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/stretchr/testify/require"
)

const (
	procedureTimeout = 5 * time.Minute
	// shellPrelude passes `ssh HOST systemctl ACTION skerry` to the test, and waits until it is executed.
	shellPrelude = `set -euo pipefail
skerry() { "$SKERRY_TEST_BINARY" "$@"; }
ssh() { echo "ssh $*"; read -r; }
`
)

// Procedure selects shell commands from the manual.
type Procedure struct {
	// Page is relative to the root of the project. Heading has no leading #.
	Page, Heading string
	// Replacements holds pairs of an example in the text, such as a host name, and its value in this test.
	Replacements []string
	// Prelude is shell code that runs first. It can set variables and stand in for commands that need hardware.
	Prelude string
}

// ReadProcedures returns the concatenated blocks of shell commands under each heading of page.
func ReadProcedures(t testing.TB, page string) map[string]string {
	scripts := map[string]string{}
	var heading, openFence string
	for line := range strings.Lines(readProjectFile(t, page)) {
		text := strings.TrimSpace(line)
		switch {
		case openFence == "" && strings.HasPrefix(text, "```"):
			openFence = text
		case openFence == "" && strings.HasPrefix(text, "#"):
			heading = strings.TrimLeft(text, "# ")
		case text == "```":
			openFence = ""
		case openFence == "```sh":
			scripts[heading] += line
		}
	}
	return scripts
}

// RunProcedure runs the commands in bash, requires that each succeeds, and returns their standard output.
func (c *Cluster) RunProcedure(procedure Procedure) string {
	c.t.Helper()
	script := ReadProcedures(c.t, procedure.Page)[procedure.Heading]
	require.NotEmpty(c.t, script, "page=%s has no commands under heading=%q", procedure.Page, procedure.Heading)
	script = strings.NewReplacer(procedure.Replacements...).Replace(script)

	ctx, cancel := context.WithTimeout(c.t.Context(), procedureTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-c", shellPrelude+procedure.Prelude+"\n"+script)
	command.Dir = c.Directory
	// Without the user's environment and home directory, no client finds another endpoint or key.
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + c.Directory, "AWS_EC2_METADATA_DISABLED=true",
		binaryVariable + "=" + c.Binary, "SKERRY_CONFIG=" + c.ConfigFile,
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	var output, errorOutput strings.Builder
	command.Stderr = &errorOutput
	stdin, err := command.StdinPipe()
	require.NoError(c.t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		fmt.Fprintln(&output, lines.Text())
		if strings.HasPrefix(lines.Text(), "ssh ") {
			c.controlService(lines.Text())
			fmt.Fprintln(stdin)
		}
	}
	require.NoError(c.t, command.Wait(), "script:\n%s\noutput:\n%s%s", script, &output, &errorOutput)
	return output.String()
}

func (c *Cluster) controlService(commandLine string) {
	var server int
	var action string
	_, err := fmt.Sscanf(commandLine, "ssh server%d systemctl %s skerry", &server, &action)
	require.NoError(c.t, err, commandLine)
	require.Contains(c.t, []string{"start", "stop", "restart"}, action)
	if action != "start" {
		c.Stop(server)
	}
	if action != "stop" {
		c.Start(server)
	}
}

func readProjectFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(findModuleDirectory(t), path))
	require.NoError(t, err)
	return string(content)
}

// DefineCopyScript returns shell code that defines the command skerry-copy, with the root key and one profile for each endpoint.
// The command waits 10 s for a revoked run's signatures to expire, and not for a stalled body. test/scenarios uses the real times.
func (c *Cluster) DefineCopyScript(endpointsByProfile map[string]string) string {
	var profiles strings.Builder
	for name, endpoint := range endpointsByProfile {
		fmt.Fprintf(&profiles, "[profile %s]\nendpoint_url = %s\naws_access_key_id = %s\naws_secret_access_key = %s\n", name, endpoint, c.AccessKey, c.SecretKey)
	}
	configPath := filepath.Join(c.t.TempDir(), "config")
	require.NoError(c.t, os.WriteFile(configPath, []byte(profiles.String()), 0o600))
	scriptPath := filepath.Join(c.t.TempDir(), "skerry-copy")
	script := readProjectFile(c.t, "packaging/skerry-copy.py")
	for name, value := range map[string]string{"SIGNATURE_SECONDS": "9", "LEASE_CHECK_SECONDS": "1", "FENCE_SECONDS": "10"} {
		assignment := regexp.MustCompile("(?m)^" + name + " = .*")
		require.Regexp(c.t, assignment, script)
		script = assignment.ReplaceAllString(script, name+" = "+value)
	}
	require.NoError(c.t, os.WriteFile(scriptPath, []byte(script), 0o600))
	return fmt.Sprintf("export AWS_CONFIG_FILE=%s\nskerry-copy() { python3 %s \"$@\" --workers 2; }\n", shellescape.Quote(configPath), shellescape.Quote(scriptPath))
}
