package cli

import (
	"bufio"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func openSocketPair() (reader, writer *os.File, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(descriptors[0])
	syscall.CloseOnExec(descriptors[1])
	return os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer"), nil
}

func TestElectResignsOnlyAfterTheEndOfItsReadersInput(t *testing.T) {
	t.Parallel()
	for streamName, openStream := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": openSocketPair} {
		for copyName, isKeptByParent := range map[string]bool{"own descriptor": false, "parent": true} {
			t.Run(streamName+"/"+copyName, func(t *testing.T) {
				t.Parallel()
				recordRelease, releases := recordRequests(meridianv1.Operation_OPERATION_RELEASE)
				recordClose, closes := recordRequests(meridianv1.Operation_OPERATION_CLOSE_SESSION)
				isInputEnded := false
				reader, writer, err := openStream()
				require.NoError(t, err)
				defer reader.Close()
				defer writer.Close()
				inputEnds := make(chan bool, 1)
				process := newCommandProcess(t, func(request *meridianv1.Request, response *meridianv1.Response) {
					if request.Operation == meridianv1.Operation_OPERATION_RELEASE && !isKeptByParent && !isInputEnded {
						// The process cannot exit meanwhile, because it waits for the response.
						isInputEnded = true
						inputEnds <- hasInputEnded(reader)
					}
					recordRelease(request, response)
					recordClose(request, response)
				}, "elect", "ns/a", "value")
				process.Stdout, process.Stderr, process.ExtraFiles = writer, &process.stderr, []*os.File{writer}
				require.NoError(t, process.Start())
				if !isKeptByParent {
					require.NoError(t, writer.Close())
				}
				process.stdout = bufio.NewReader(reader)
				process.readLine()
				require.NoError(t, process.Process.Signal(syscall.SIGTERM))
				require.NoError(t, process.Wait())
				if isKeptByParent || runtime.GOOS != "linux" {
					require.Zero(t, len(releases)+len(closes), "the election must be left to expire")
					require.Contains(t, process.stderr.String(), "held until the session expires")
				} else {
					require.NotEmpty(t, releases)
					require.True(t, <-inputEnds, "the release precedes the end of the input")
				}
			})
		}
	}
}

func hasInputEnded(reader *os.File) bool {
	descriptor := int(reader.Fd())
	if syscall.SetNonblock(descriptor, true) != nil {
		return false
	}
	count, err := syscall.Read(descriptor, make([]byte, 1))
	return count == 0 && err == nil
}
