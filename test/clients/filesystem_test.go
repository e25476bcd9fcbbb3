package clients_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/prerequisite"
)

// mountS3FS mounts the session's bucket at "mount" until unmount or the end of the test.
func (s *session) mountS3FS() (unmount func()) {
	mountPoint := filepath.Join(s.directory, "mount")
	require.NoError(s.t, os.MkdirAll(mountPoint, 0o700))
	s.writeFile("password", []byte(s.cluster.AccessKey+":"+s.cluster.SecretKey))
	// The sizes, in MiB, make s3fs copy the large file in parts.
	options := "url=" + s.endpoint + ",use_path_request_style,passwd_file=password,multipart_size=5,multipart_copy_size=5,multipart_threshold=10,singlepart_copy_limit=10"
	daemon := s.buildCommand("s3fs", s.bucket, mountPoint, "-f", "-o", options)
	daemon.Cancel = func() error { return daemon.Process.Signal(syscall.SIGTERM) } // s3fs then unmounts.
	daemon.WaitDelay = time.Minute
	var log strings.Builder
	daemon.Stdout, daemon.Stderr = &log, &log
	require.NoError(s.t, daemon.Start())
	running, markExited := context.WithCancel(context.Background())
	go func() {
		_ = daemon.Wait()
		markExited()
	}()
	unmount = func() {
		_ = daemon.Cancel()
		<-running.Done()
	}
	s.t.Cleanup(unmount)
	isMounted := func() bool { return exec.Command("mountpoint", "--quiet", mountPoint).Run() == nil }
	require.Eventually(s.t, func() bool { return running.Err() != nil || isMounted() }, time.Minute, 20*time.Millisecond)
	if running.Err() != nil {
		if strings.Contains(log.String(), "fuse") {
			prerequisite.SkipTest(s.t, "this machine cannot mount with FUSE: "+log.String())
		}
		require.FailNow(s.t, "s3fs has exited", log.String())
	}
	return unmount
}

func testS3FS(s *session) {
	s.requireClient("s3fs", "--version")
	s.requireClient("rsync", "--version")
	s.writeSourceTree()
	modTime := time.Unix(1_700_000_000, 0)
	require.NoError(s.t, os.Chtimes(filepath.Join(s.directory, "source/large"), modTime, modTime))
	s.runClient("tar", "cf", "source.tar", "source")

	unmount := s.mountS3FS()
	s.runClient("cp", "-rp", "source", "mount/copied")
	s.runClient("rsync", "-a", "source/", "mount/synchronized")
	s.runClient("tar", "xf", "source.tar", "-C", "mount")
	s.runClient("mv", "mount/copied", "mount/moved")
	s.runClient("chmod", "640", "mount/moved/large")
	unmount()

	s.mountS3FS() // The new mount has no cache.
	for _, name := range []string{"mount/source", "mount/synchronized", "mount/moved"} {
		assert.Equal(s.t, s.hashTree("source"), s.hashTree(name), name)
	}
	assert.Equal(s.t, fmt.Sprintln(640, modTime.Unix()), s.runClient("stat", "--format=%a %Y", "mount/moved/large"))
}

func testS3cmd(s *session) {
	s.requireClient("s3cmd", "--version")
	_, host, _ := strings.Cut(s.endpoint, "://")
	s.writeFile(".s3cfg", fmt.Appendf(nil, "[default]\nhost_base = %s\nhost_bucket = %[1]s\nuse_https = %t\nca_certs_file = %s\n"+
		"access_key = %s\nsecret_key = %s\nmultipart_copy_chunk_size_mb = 5\n",
		host, s.usesHTTPS(), s.cluster.CertificateFile, s.cluster.AccessKey, s.cluster.SecretKey))
	remote := "s3://" + s.bucket
	s.writeSourceTree()
	s.runClient("s3cmd", "sync", "source/", remote+"/tree/")
	s.runClient("s3cmd", "cp", "--recursive", remote+"/tree/", remote+"/copy/")
	s.runClient("s3cmd", "mv", "--recursive", remote+"/copy/", remote+"/moved/")
	s.runClient("s3cmd", "modify", "--add-header=x-amz-meta-sample:42", remote+"/moved/large")
	s.runClient("s3cmd", "sync", remote+"/moved/", "downloaded/")
	assert.Equal(s.t, s.hashTree("source"), s.hashTree("downloaded"))
	modified, err := s.sdk.HeadObject(s.t.Context(), &s3.HeadObjectInput{Bucket: &s.bucket, Key: new("moved/large")})
	require.NoError(s.t, err)
	assert.Equal(s.t, "42", modified.Metadata["sample"])
	s.runClient("s3cmd", "rb", "--recursive", "--force", remote)
}
