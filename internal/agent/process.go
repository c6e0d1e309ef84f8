package agent

import (
	"net"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/agent/multiplexer"
	"github.com/cinderholt/meridian/internal/platform/hostprocess"
	"github.com/cinderholt/meridian/internal/platform/netio"
)

const (
	// A process may have maxConnectionsPerProcess, and at most 1/descriptorShareDivisor of the
	// agent's descriptors. A closed connection counts for as long as it has bindings, and at
	// least for minRetention, which limits the rate at which a process opens streams at the gateway.
	maxConnectionsPerProcess = 1024
	descriptorShareDivisor   = 4
	minRetention             = time.Second
	// gatewayTimeout is how long a new client waits for the agent's failover before it is
	// rejected. It is below the inactivity after which a client tries its next endpoint.
	gatewayTimeout = 300 * time.Millisecond

	unboundWarning = "a session will not be released on exit"
)

// processKey is the comparable part of a ProcessName. Unknown processes can share one.
type processKey struct {
	pidfdInode, pidNamespace uint64
	pid                      uint32
}

// process is the peer of some connections. Agent.mutex guards it.
type process struct {
	key processKey
	// handle is nil if the process is unknown.
	handle *hostprocess.Process
	window multiplexer.Process
	// connections includes the closed ones that are retained. connectionCount also
	// includes those that wait for a gateway.
	connections     map[*connection]struct{}
	connectionCount int
	// exemptCount of them ended with a gateway connection. Their clients must be able to reconnect.
	exemptCount     int
	largeFrameQueue []*connection
	hasExited       bool
}

func getConnectionLimit() int {
	limit := syscall.Rlimit{Cur: descriptorShareDivisor * maxConnectionsPerProcess}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The default applies after a failure.
	return int(min(limit.Cur/descriptorShareDivisor, maxConnectionsPerProcess))
}

// getWindow gives each connection of an unknown process its own window.
func (p *process) getWindow() *multiplexer.Process {
	if p.handle == nil {
		return &multiplexer.Process{}
	}
	return &p.window
}

// acceptConnection keeps no descriptor for a connection that it rejects.
func (a *Agent) acceptConnection(conn *net.UnixConn) {
	pid := hostprocess.GetPeerPID(conn)
	if reply := a.rejections.findReply(pid); reply != nil {
		_, _ = conn.Write(reply) // It fits in a new socket's buffer.
		conn.Close()
		return
	}
	handle, peerErr := hostprocess.OpenPeer(conn)
	socket := &netio.DetachedSocket{}
	err := socket.Adopt(conn)
	a.beginUpdate()
	defer a.endUpdate()
	if peerErr != nil {
		a.logWarning(unboundWarning, peerErr.Error())
	}
	owner := a.findOrAddProcess(handle)
	switch owner.connectionCount++; {
	case err != nil:
		a.logWarning(acceptWarning, err.Error())
		a.releaseProcess(owner)
	case owner.connectionCount-owner.exemptCount > a.connectionLimit:
		_, _ = socket.TryWrite(a.rejections.addRejection(pid, a.connectionLimit)) // The client may have left.
		socket.Close()
		a.releaseProcess(owner)
	case a.multiplexer.IsConnected():
		a.openConnection(socket, owner)
	default:
		connected := a.nextConnection
		a.goroutines.Go(func() { a.openAfterFailover(socket, owner, connected) })
	}
}

func (a *Agent) openAfterFailover(socket *netio.DetachedSocket, owner *process, connected <-chan struct{}) {
	select {
	case <-connected:
	case <-time.After(gatewayTimeout):
	}
	a.beginUpdate()
	defer a.endUpdate()
	if owner.hasExited || a.link.IsClosed() {
		socket.Close()
		a.releaseProcess(owner)
	} else {
		a.openConnection(socket, owner)
	}
}

// findOrAddProcess takes ownership of handle, which is nil for an unknown process.
func (a *Agent) findOrAddProcess(handle *hostprocess.Process) *process {
	var key processKey
	if handle != nil {
		// A PID without its namespace does not identify a process.
		if name := handle.Name; name.PidfdInode != 0 || name.PidNamespace != 0 {
			key = processKey{name.PidfdInode, name.PidNamespace, name.Pid}
		} else {
			handle.Close()
			key.pid, handle = name.Pid, nil
		}
	}
	// An exited process may have left its PID to this one.
	if known := a.processes[key]; known != nil && (handle == nil || !known.handle.HasExited()) {
		if handle != nil {
			handle.Close()
		}
		return known
	}
	added := &process{key: key, handle: handle, connections: map[*connection]struct{}{}}
	if a.processes[key] = added; handle != nil {
		added.window.Name = handle.Name
		a.goroutines.Go(func() { a.watchExit(added) })
	}
	return added
}

func (a *Agent) watchExit(p *process) {
	if !p.handle.WaitForExit() {
		return
	}
	a.beginUpdate()
	p.hasExited = true
	namespaceSessionCount := 0
	for c := range p.connections {
		namespaceSessionCount += c.stream.HandleExit()
		c.close()
		a.removeConnection(c)
	}
	a.endUpdate()
	if name := p.handle.Name; namespaceSessionCount > 0 {
		a.logger.Info("closing the sessions of a process that has exited", "pid", name.Pid, "pid_namespace", name.PidNamespace, "session_count", namespaceSessionCount)
	}
}

// retainConnection keeps a closed connection until its bindings no longer matter.
func (a *Agent) retainConnection(c *connection) {
	if c.stream.HasLostGateway() {
		c.process.exemptCount++
	}
	time.AfterFunc(max(c.stream.BindingLifetime(), minRetention), func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.removeConnection(c)
	})
}

func (a *Agent) removeConnection(c *connection) {
	if _, isListed := c.process.connections[c]; isListed {
		if c.stream.HasLostGateway() {
			c.process.exemptCount--
		}
		c.stream.Discard()
		delete(c.process.connections, c)
		a.releaseProcess(c.process)
	}
}

func (a *Agent) releaseProcess(p *process) {
	if p.connectionCount--; p.connectionCount > 0 {
		return
	}
	if a.processes[p.key] == p {
		delete(a.processes, p.key)
	}
	if p.handle != nil {
		p.handle.Close()
	}
}
