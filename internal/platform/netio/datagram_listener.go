package netio

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// A DatagramListener's sockets buffer totalBufferSize together, which is about 20,000 small datagrams. Linux limits
	// each to twice net.core.rmem_max. With its old default of 208 KiB, maxSocketCount sockets hold about 6,000.
	totalBufferSize = 16 << 20
	maxSocketCount  = 12
)

// DatagramListener is a set of UDP sockets that share one address. Go's network poller does not
// watch them, because each datagram that they send would wake it.
type DatagramListener struct {
	// Poller reports the sockets that have input for DatagramBatch.Receive.
	Poller *Poller

	// mutex keeps Close from releasing a descriptor during Send.
	mutex   sync.RWMutex
	sockets []*DetachedSocket
}

// ListenDatagrams fails with errors.ErrUnsupported except on Linux.
func ListenDatagrams(address string) (*DatagramListener, error) {
	if !hasDatagramBatches {
		return nil, errors.ErrUnsupported
	}
	poller, err := NewPoller()
	if err != nil {
		return nil, err
	}
	l := &DatagramListener{Poller: poller}
	for bufferedSize := 0; bufferedSize < totalBufferSize && len(l.sockets) < maxSocketCount; {
		size, err := l.addSocket(address)
		if err != nil {
			l.Close()
			return nil, err
		}
		bufferedSize += size
	}
	return l, nil
}

func (l *DatagramListener) addSocket(address string) (bufferSize int, err error) {
	config := net.ListenConfig{Control: configureSharedSocket}
	conn, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return 0, err
	}
	socket := &DetachedSocket{}
	if err := socket.Adopt(conn.(*net.UDPConn)); err != nil {
		return 0, err
	}
	l.sockets = append(l.sockets, socket)
	if err := l.Poller.Add(socket.descriptor); err != nil {
		return 0, err
	}
	return unix.GetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
}

func configureSharedSocket(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		setOption := func(option, value int) error {
			return unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, option, value)
		}
		// Linux doubles the sizes.
		err = errors.Join(setOption(unix.SO_REUSEPORT, 1), setOption(unix.SO_RCVBUF, totalBufferSize/2), setOption(unix.SO_SNDBUF, totalBufferSize/2))
	})
	return errors.Join(controlErr, err)
}

// Send empties batch, whose routes must be from this listener. It does not block, so a datagram
// that the kernel rejects is lost. Any goroutine may call it, also after Close.
func (l *DatagramListener) Send(batch *DatagramBatch) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.sockets != nil {
		batch.send()
	}
	batch.count = 0
}

// Close must not overlap Poller.Wait or DatagramBatch.Receive.
func (l *DatagramListener) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.Poller.Close()
	for _, socket := range l.sockets {
		socket.Close()
	}
	l.sockets = nil
}
