package clients_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

const objectLockPage = "docs/object-lock.md"

func TestClientsUseObjectLock(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for name, run := range map[string]func(*session){"clinical": testDocumentedLockCommands, "mc-lock": testMinIOClientLock, "source": testBackupOfLockedBucket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newSession(t, c, name))
		})
	}
}

func (s *session) statObject(key string) *s3.HeadObjectOutput {
	output, err := s.sdk.HeadObject(s.t.Context(), &s3.HeadObjectInput{Bucket: &s.bucket, Key: &key})
	require.NoError(s.t, err)
	return output
}

func testDocumentedLockCommands(s *session) {
	s.requireClient("aws", "--version")
	shell := copySession{session: s}
	s.writeFile("report.pdf", []byte("findings"))
	shell.runProcedure(objectLockPage, "Enable object lock")
	assert.Regexp(s.t, `(?s)"ObjectLockMode": "COMPLIANCE".*"2045-01-01T.*"ObjectLockLegalHoldStatus": "ON"`, shell.runProcedure(objectLockPage, "Protect a version"))
	location, err := s.cluster.RunCommand("locate", "--config", s.cluster.ConfigFile, "clinical/reports/1.pdf")
	require.NoError(s.t, err)
	assert.Regexp(s.t, `Retention: +COMPLIANCE until 204.*\nLegal hold: +ON`, string(location))

	s.putInParts("parts", "default")
	assert.WithinDuration(s.t, time.Now().AddDate(0, 0, 30), *s.statObject("parts").ObjectLockRetainUntilDate, 2*time.Hour)
	shell.runProcedure(objectLockPage, "Permissions")
	_, err = shell.runShell("aws s3api put-object-retention --bucket clinical --key parts --retention Mode=GOVERNANCE,RetainUntilDate=2099-01-01")
	require.ErrorContains(s.t, err, "the bucket policy denies s3:PutObjectRetention")
	_, err = shell.runShell(`aws s3api delete-object --bucket clinical --key reports/1.pdf --bypass-governance-retention --version-id "$ID"`,
		"ID="+*s.statObject("reports/1.pdf").VersionId)
	require.ErrorContains(s.t, err, "protected by object lock")
}

func testMinIOClientLock(s *session) {
	s.requireMinIOClient()
	s.bucket += "ed"
	remote := "skerry/" + s.bucket
	s.runClient("mc", "mb", "--with-lock", remote)
	s.writeFile("a", []byte("data"))
	s.runClient("mc", "cp", "a", remote+"/dir/a")
	s.runClient("mc", "retention", "set", "--recursive", "governance", "2d", remote+"/dir/")
	s.runClient("mc", "legalhold", "set", "--recursive", remote+"/dir/")
	assert.Contains(s.t, s.runClient("mc", "retention", "info", remote+"/dir/a"), "GOVERNANCE")
	assert.Contains(s.t, s.runClient("mc", "legalhold", "info", remote+"/dir/a"), "ON")
	s.runClient("mc", "retention", "set", "--default", "governance", "1y", remote)
	assert.Contains(s.t, s.runClient("mc", "retention", "info", "--default", remote), "1YEARS")
	s.runClient("mc", "cp", remote+"/dir/a", remote+"/copy")
	s.runClient("mc", "cp", "--retention-mode=governance", "--retention-duration=3d", "--legal-hold=off", "a", remote+"/upload")
	assert.Equal(s.t, types.ObjectLockLegalHoldStatusOff, s.statObject("upload").ObjectLockLegalHoldStatus)

	_, err := s.captureOutput("mc", "rm", "--recursive", "--force", "--versions", remote)
	require.ErrorContains(s.t, err, "object lock")
	require.Len(s.t, s.listVersions("").Versions, 3)
	s.runClient("mc", "retention", "clear", remote+"/upload")
	assert.Empty(s.t, s.statObject("upload").ObjectLockMode)
	s.runClient("mc", "legalhold", "clear", "--recursive", remote)
	s.runClient("mc", "rm", "--recursive", "--force", "--versions", "--bypass", remote)
	s.runClient("mc", "rb", remote)
}

func testBackupOfLockedBucket(s *session) {
	s.requireClient("python3", "-c", "import boto3")
	backup := newSession(s.t, s.cluster, "backup")
	for _, locked := range []*session{s, backup} {
		locked.enableVersioning()
		_, err := s.sdk.PutObjectLockConfiguration(s.t.Context(), &s3.PutObjectLockConfigurationInput{
			Bucket: &locked.bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{
				ObjectLockEnabled: types.ObjectLockEnabledEnabled,
				Rule:              &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeCompliance, Days: new(int32(1))}},
			},
		})
		require.NoError(s.t, err)
	}
	s.putObject("a", []byte("data"), "")
	shell := copySession{s, s.cluster.DefineCopyScript(map[string]string{"skerry": s.endpoint})}
	output, err := shell.runShell("skerry-copy backup --workers 1 skerry:source skerry:backup 2>&1")
	require.NoError(s.t, err)
	assert.Contains(s.t, output, "Retentions and legal holds are not copied")
	assert.Equal(s.t, types.ObjectLockModeCompliance, backup.statObject("a").ObjectLockMode)
}
