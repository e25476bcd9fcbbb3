package audit

import (
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// denyChown makes the chown calls of the test's goroutine fail, as packaging/skerry.service does.
// The goroutine stays locked to its thread, so the filter ends with the test.
func denyChown(t *testing.T) {
	runtime.LockOSThread()
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // loads the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FCHOWNAT, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FCHOWN, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
	}
	program := &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skipf("seccomp is unavailable: %v", errno)
	}
}

func TestRotationWorksUnderTheSystemCallFilterOfTheUnit(t *testing.T) {
	directory := t.TempDir()
	denyChown(t)
	files := &rotatingFile{stem: filepath.Join(directory, "server1"), maxTotalBytes: 2 * fileCount}
	defer files.Close()
	for _, line := range []string{"1\n", "2\n", "3\n"} {
		_, err := files.Write([]byte(line))
		require.NoError(t, err)
	}
	assert.NotZero(t, files.lastRotation)
	assert.Equal(t, "1\n2\n3\n", readAllFiles(t, directory))
}
