package vfs

import (
	"fmt"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A pipe stands in for a stalled disk. With one processor, the call gives that up, and with eight it keeps one.
func TestStalledDiskCallBlocksNoCollection(t *testing.T) {
	defer runtime.SetDefaultGOMAXPROCS()
	for _, processorCount := range []int{1, 2 * processorsPerDiskCall} {
		t.Run(fmt.Sprint(processorCount), func(t *testing.T) {
			runtime.GOMAXPROCS(processorCount)
			var pipe [2]int
			require.NoError(t, unix.Pipe(pipe[:]))
			defer unix.Close(pipe[0])
			go func() {
				for diskCallCount.Load() == 0 {
					runtime.Gosched()
				}
				runtime.GC()
				_, _ = unix.Write(pipe[1], []byte("done"))
				_ = unix.Close(pipe[1])
			}()
			var buffer [8]byte
			size, err := callDisk(unix.SYS_READ, uintptr(pipe[0]), uintptr(unsafe.Pointer(&buffer)), uintptr(len(buffer)), 0)
			require.NoError(t, err)
			require.Equal(t, "done", string(buffer[:size]))

			_, err = callDisk(unix.SYS_FDATASYNC, uintptr(pipe[0]), 0, 0, 0)
			require.ErrorIs(t, err, unix.EINVAL)
			require.Zero(t, diskCallCount.Load())
		})
	}
}
