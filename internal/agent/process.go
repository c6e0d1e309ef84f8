package agent

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/hostprocess"
)

const (
	// maxConnectionsPerProcess keeps one process from using all of the agent's descriptors.
	// A closed connection counts for as long as it has bindings, and at least for
	// minRetention, which limits the rate at which a process opens streams at the gateway.
	maxConnectionsPerProcess = 1024
	minRetention             = time.Second
	// gatewayTimeout is how long a new client waits for the agent's failover before it is
	// rejected. It is below the silence after which a client tries its next endpoint.
	gatewayTimeout = 300 * time.Millisecond

	unboundWarning = "a session will not be released on exit"
)

// processKey is the comparable part of a ProcessName.
type processKey struct {
	pidfdInode, pidNamespace uint64
	pid                      uint32
}

// serveConnection serves socket, and watches its peer until the bindings no longer matter.
func (a *Agent) serveConnection(ctx context.Context, socket *net.UnixConn) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var name *meridianv1.ProcessName
	peer, peerErr := hostprocess.OpenPeer(socket)
	if peerErr == nil {
		name = peer.Name
	}
	a.waitForGateway()

	key := processKey{name.GetPidfdInode(), name.GetPidNamespace(), name.GetPid()}
	a.beginUpdate()
	c := a.newConnection(socket, name)
	if a.connectionCounts[key]++; a.connectionCounts[key] > maxConnectionsPerProcess {
		c.stream.Fail(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, fmt.Sprintf("a process must not have more than %d connections to the host agent", maxConnectionsPerProcess))
	}
	if peerErr != nil {
		a.logWarning(unboundWarning, peerErr.Error())
	}
	a.endUpdate()
	defer a.removeConnection(c, key)
	if peerErr != nil {
		c.serve()
		return
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if peer.WaitForExit() {
			a.handleExit(c, name)
			cancel()
		}
	})
	select {
	case <-time.After(max(c.serve(), minRetention)):
	case <-ctx.Done():
	}
	peer.Close()
	watcher.Wait()
}

func (a *Agent) waitForGateway() {
	a.mutex.Lock()
	isConnected, connected := a.multiplexer.IsConnected(), a.nextConnection
	a.mutex.Unlock()
	if !isConnected {
		select {
		case <-connected:
		case <-time.After(gatewayTimeout):
		}
	}
}

func (a *Agent) handleExit(c *connection, name *meridianv1.ProcessName) {
	a.beginUpdate()
	attachmentCount := c.stream.HandleExit()
	a.endUpdate()
	if attachmentCount > 0 {
		a.logger.Info("closing the sessions of a process that has exited", "pid", name.Pid, "pid_namespace", name.PidNamespace, "session_count", attachmentCount)
	}
}

func (a *Agent) removeConnection(c *connection, key processKey) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c.stream.Discard()
	if a.connectionCounts[key]--; a.connectionCounts[key] == 0 {
		delete(a.connectionCounts, key)
	}
}
