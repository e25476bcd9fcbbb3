package operations_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestDeploymentPage(t *testing.T) {
	const page = "docs/deployment.md"
	c := cluster.Initialize(t, cluster.Options{})
	localConfig, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.Remove(c.ConfigFile))
	c.RunProcedure(cluster.Procedure{
		Page: page, Heading: "Create the configuration", Replacements: []string{"{01...48}", "{01...04}", "{1...12}", "1"},
	})

	// One machine stands in for the hosts, so they get local addresses and paths, and no certificate.
	content, err := os.ReadFile(c.ConfigFile)
	require.NoError(t, err)
	for _, name := range []string{"servers", "s3"} {
		section := regexp.MustCompile(`(?m)^` + name + `:\n( .*\n)+`)
		content = section.ReplaceAllLiteral(content, section.Find(localConfig))
	}
	require.NoError(t, os.WriteFile(c.ConfigFile, content, 0o600))
	for _, server := range c.ListServers() {
		c.WipeDisk(server, 0)
		c.RunProcedure(cluster.Procedure{
			Page: page, Heading: "Start the servers",
			Prelude: fmt.Sprintf(`runuser() { shift 3; "$@" --name server%d; }; systemctl() { ssh server%[1]d systemctl start skerry; }`, server),
		})
	}
	assert.Regexp(t, `State: +healthy`, c.RunProcedure(cluster.Procedure{Page: page, Heading: "Check the cluster"}))
	assert.Regexp(t, `read-only +genomes .*variant calling`, c.RunProcedure(cluster.Procedure{Page: "docs/security.md", Heading: "Access keys"}))
}
