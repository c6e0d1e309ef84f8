package vfs

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// failSyncs makes each fdatasync of the calling thread fail with EIO.
func failSyncs() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}

// A file system may ignore a flag of the write, so only fdatasync makes it durable.
func TestDirectWriteEndsWithASync(t *testing.T) {
	file := createDirectFile(t)
	require.NoError(t, file.WriteBlocks(fillBlocks('a', MaxBlockSize), 0))
	runtime.LockOSThread() // The thread ends with the test, and so does its filter.
	if err := failSyncs(); err != nil {
		t.Skip("the kernel rejects a seccomp filter:", err)
	}
	require.ErrorIs(t, file.WriteBlocks(fillBlocks('b', MaxBlockSize), 0), unix.EIO)
	require.True(t, hasDirectFlag(t, file))
}
