package e2e

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/skiptest"
	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

const (
	// A lock with agentTTL that is free within releaseTimeout was released, and has not expired.
	agentTTL       = protocol.MaxDelegationDuration
	releaseTimeout = agentTTL / 2
	// earlyReleaseWindow is how long a test waits for a release that must not happen.
	earlyReleaseWindow = time.Second
)

// testAgent is a `meridian agent` process, and one lock that is used through it.
type testAgent struct {
	*process
	cluster    *testCluster
	socketPath string
	lockPath   string
	// cli has the agent's socket as its endpoint, and no certificate.
	cli commandRunner
}

func (c *testCluster) startAgent() *testAgent {
	directory := createDataDirectory(c.t)
	a := &testAgent{cluster: c, socketPath: filepath.Join(directory, "agent.sock"), lockPath: usEast + "/" + filepath.Base(directory)}
	a.cli = commandRunner{t: c.t, environment: []string{"MERIDIAN_ENDPOINTS=unix:" + a.socketPath}}
	a.startProcess()
	return a
}

func (a *testAgent) startProcess(flags ...string) {
	a.process = a.cluster.newCLI(usEast).startCommand(append([]string{"agent", "--socket", a.socketPath}, flags...)...)
	a.waitForLog("connected to a gateway")
}

func (a *testAgent) waitForLog(expected string) {
	a.t.Helper()
	waitUntil(a.t, func(t *assert.CollectT) { require.Contains(t, a.stderr.String(), expected) })
}

func killProcess(p *process) {
	p.sendSignal(syscall.SIGKILL)
	receiveValue(p.t, p.exited)
}

// startHolder returns a process that holds the lock through the Go API, and its token.
func (a *testAgent) startHolder(cli commandRunner, ttl time.Duration) (*process, int64) {
	holder := cli.startCommand("elect", "--stop-timeout=0", "--wait-for-availability", "--ttl", ttl.String(), a.lockPath, "value")
	return holder, parseInteger(a.t, holder.waitForLine(`(\d+)`)[0])
}

func (a *testAgent) startSuccessor() <-chan acquireResult {
	result := a.cluster.startAcquire(a.cluster.newSession(usEast), a.lockPath)
	a.cluster.waitForWaiterCount(a.lockPath, 1)
	return result
}

func (a *testAgent) connectClient() *client.Client {
	connection, err := client.Connect(a.cluster.ctx, client.Config{Endpoints: []string{"unix:" + a.socketPath}}, client.WithWaitForAvailability())
	require.NoError(a.t, err)
	a.t.Cleanup(func() { connection.Close() })
	return connection
}

// waitForClient waits until the agent has a pidfd, and then for that client's bindings.
func (a *testAgent) waitForClient(successor <-chan acquireResult) {
	waitUntil(a.t, func(t *assert.CollectT) {
		paths, _ := filepath.Glob("/proc/" + strconv.Itoa(a.command.Process.Pid) + "/fd/*")
		var targets []byte
		for _, path := range paths {
			target, _ := os.Readlink(path)
			targets = append(targets, target...)
		}
		require.Contains(t, string(targets), "pidfd")
	})
	requireNoRelease(a.t, successor)
}

func requireRelease(t *testing.T, successor <-chan acquireResult, previousToken int64) {
	t.Helper()
	select {
	case result := <-successor:
		require.Greater(t, result.requireGrant(t).Token(), previousToken)
	case <-time.After(releaseTimeout):
		t.Fatalf("the lock was not released within %s", releaseTimeout)
	}
}

func requireNoRelease(t *testing.T, successor <-chan acquireResult) {
	t.Helper()
	time.Sleep(earlyReleaseWindow)
	require.Empty(t, successor, "the lock was released early")
}

func TestAgent(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Timing: config.Timing{DelegationDuration: agentTTL}})
	c.runStep("GatewayLoss", testAgentGatewayLoss)
	c.runStep("FrozenGateway", testAgentFrozenGateway)
	c.runStep("FloodAndSlowReader", testAgentIsolatesClients)
	for name, test := range map[string]func(*testing.T, *testCluster){
		"ClientAPI":            testAgentClientAPI,
		"StaleWatches":         testFrozenAgentMakesWatchesStale,
		"PauseThenKill":        testAgentPauseThenKill,
		"PausedHolderExpires":  testAgentPausedHolderExpires,
		"Hangup":               testAgentIgnoresHangup,
		"Restart":              testAgentRestart,
		"ExitWhileDown":        testAgentExitWhileDown,
		"FallbackToGateway":    testAgentFallbackToGateway,
		"SupervisedCommand":    testAgentSupervisedCommand,
		"ElectWithoutACommand": testAgentElectWithoutACommand,
		"PIDNamespace":         testAgentPIDNamespace,
		"Proxy":                testAgentProxy,
		"TypeScriptClient":     testAgentTypeScriptClient,
		"Socket":               testAgentSocket,
	} {
		c.runParallelTest(name, test)
	}
}

func testFrozenAgentMakesWatchesStale(_ *testing.T, c *testCluster) {
	a := c.startAgent()
	watches := []*process{a.cli.startCommand("watch", a.lockPath), a.cli.startCommand("watch", "--prefix", a.lockPath)}
	waitForLines := func(pattern string) {
		for _, watch := range watches {
			watch.waitForLine(pattern)
		}
	}
	waitForLines("(complete|.* free) .*")
	a.sendSignal(syscall.SIGSTOP)
	grant := c.acquireLock(usEast, a.lockPath)
	waitForLines(".*stale")
	a.sendSignal(syscall.SIGCONT)
	waitForLines(".* held token=" + strconv.FormatInt(grant.Token(), 10) + ` .*(for=\S+|label="")`)
}

// Both clients number their requests from the same ID.
func testAgentClientAPI(t *testing.T, c *testCluster) {
	a := c.startAgent()
	var sessions [2]*client.Session
	for index := range sessions {
		session, err := a.connectClient().NewSession(client.WithTTL(agentTTL))
		require.NoError(t, err)
		sessions[index] = session
	}
	watcher := a.cli.startCommand("watch", "--json", a.lockPath)
	first := receiveValue(t, c.startAcquire(sessions[0], a.lockPath)).requireGrant(t)
	waiter := c.startAcquire(sessions[1], a.lockPath)
	c.waitForWaiterCount(a.lockPath, 1)
	require.NoError(t, first.Release(c.ctx))
	second := receiveValue(t, waiter).requireGrant(t)
	require.Greater(t, second.Token(), first.Token())
	watcher.waitForLine(".*" + strconv.FormatInt(second.Token(), 10) + ".*")
	require.Equal(t, second.Token(), a.cli.getLock(a.lockPath).Token)
	for slot, session := range sessions {
		permit, err := session.AcquirePermit(c.ctx, a.lockPath+"/permits", len(sessions))
		require.NoError(t, err)
		require.Equal(t, slot, permit.Slot())
	}
	require.Contains(t, a.cli.runCommand("get", a.lockPath+"/permits"), "identity=")
	a.cli.runCommand("namespace", "create", "through-agent", "--region", usEast) // Its response follows the gateway's audit log.
}

func testAgentPauseThenKill(t *testing.T, c *testCluster) {
	a := c.startAgent()
	bystander := a.cli.startCommand("elect", "--stop-timeout=0", "--ttl", agentTTL.String(), a.lockPath+"/other", "value")
	bystander.waitForLine(`\d+`)
	holder, token := a.startHolder(a.cli, agentTTL)
	successor := a.startSuccessor()
	holder.sendSignal(syscall.SIGSTOP)
	requireNoRelease(t, successor)
	killProcess(holder)
	requireRelease(t, successor, token)
	require.True(t, a.cli.getLock(a.lockPath+"/other").Held)
}

func testAgentPausedHolderExpires(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder, token := a.startHolder(a.cli, shortTTL)
	holder.sendSignal(syscall.SIGSTOP)
	require.Greater(t, c.acquireLock(usEast, a.lockPath).Token(), token)
	holder.sendSignal(syscall.SIGCONT)
	holder.requireExit(exitLockLost)
}

func testAgentIgnoresHangup(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder, token := a.startHolder(a.cli, agentTTL)
	successor := a.startSuccessor()
	a.sendSignal(syscall.SIGHUP)
	requireNoRelease(t, successor)
	killProcess(holder)
	requireRelease(t, successor, token)
}

func testAgentRestart(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder, token := a.startHolder(a.cli, agentTTL)
	successor := a.startSuccessor()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		a.sendSignal(signal)
		receiveValue(t, a.exited)
		a.startProcess()
		a.waitForClient(successor)
	}
	killProcess(holder)
	requireRelease(t, successor, token)
}

func testAgentExitWhileDown(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder, token := a.startHolder(a.cli, shortTTL)
	killProcess(a.process)
	killProcess(holder)
	a.startProcess()
	require.Greater(t, a.cli.acquireAndRelease(a.lockPath), token)
}

// The holder's release, on a gateway connection, must outrank its commands through the agent.
func testAgentFallbackToGateway(t *testing.T, c *testCluster) {
	a, cli := c.startAgent(), c.newCLI(usEast)
	cli.environment = append(cli.environment, "MERIDIAN_ENDPOINTS="+c.getSettings(usEast).Endpoints[0]+",unix:"+a.socketPath)
	holder, token := a.startHolder(cli, agentTTL)
	successor := a.startSuccessor()
	a.waitForClient(successor)
	killProcess(a.process)
	requireNoRelease(t, successor)
	holder.sendSignal(syscall.SIGTERM)
	holder.requireExit(0)
	requireRelease(t, successor, token)
}

func testAgentSupervisedCommand(t *testing.T, c *testCluster) {
	for _, arguments := range [][]string{{"lock"}, {"elect", "value"}} {
		a := c.startAgent()
		commandLine := append([]string{arguments[0], "--ttl", agentTTL.String(), a.lockPath}, arguments[1:]...)
		holder := a.cli.startCommand(append(commandLine, "--", "sh", "-c", "echo started; exec sleep 600")...)
		holder.waitForLine("started")
		successor := a.startSuccessor()
		killProcess(holder)
		requireNoRelease(t, successor)
	}
}

// The reader of its output may still be working.
func testAgentElectWithoutACommand(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder := a.cli.startCommand("elect", "--ttl", agentTTL.String(), a.lockPath, "value")
	holder.waitForLine(`\d+`)
	successor := a.startSuccessor()
	killProcess(holder)
	requireNoRelease(t, successor)
}

// Two holders are both PID 1, each in its own namespace.
func testAgentPIDNamespace(t *testing.T, c *testCluster) {
	a := c.startAgent()
	startHolder := func(path string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), meridianBinary, "elect", "--stop-timeout=0", "--ttl", agentTTL.String(), path, "value")
		command.Env = a.cli.environment
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		}
		if err := command.Start(); err != nil {
			skiptest.SkipUnlessCI(t, "this user cannot create a PID namespace: %v", err)
		}
		t.Cleanup(func() { _ = command.Wait() })
		waitUntil(t, func(t *assert.CollectT) { require.True(t, a.cli.getLock(path).Held) })
		return command
	}
	startHolder(a.lockPath + "/other")
	holder, successor := startHolder(a.lockPath), a.startSuccessor()
	require.NoError(t, holder.Process.Kill())
	requireRelease(t, successor, 0)
	require.True(t, a.cli.getLock(a.lockPath+"/other").Held)
}

// The socket's peer is the proxy, so the holder's session must not be bound to it.
func testAgentProxy(t *testing.T, c *testCluster) {
	a := c.startAgent()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: a.socketPath + ".proxy"})
	require.NoError(t, err)
	defer listener.Close()
	holder := a.cli.startCommand("elect", "--stop-timeout=0", "--endpoints", "unix:"+listener.Addr().String(), a.lockPath, "value")
	require.NoError(t, listener.SetDeadline(time.Now().Add(stepTimeout)))
	downstream, err := listener.Accept()
	require.NoError(t, err)
	defer downstream.Close()
	upstream := a.dialSocket()
	go func() { _, _ = io.Copy(upstream, downstream) }()
	go func() { _, _ = io.Copy(downstream, upstream) }()
	holder.waitForLine(`\d+`)
	a.waitForLog("cannot be identified as the socket's peer")
}

func (a *testAgent) dialSocket() net.Conn {
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: a.socketPath})
	require.NoError(a.t, err)
	a.t.Cleanup(func() { socket.Close() })
	return socket
}

func testAgentSocket(t *testing.T, c *testCluster) {
	a, cli := c.startAgent(), c.newCLI(usEast)
	requireMode := func(expected os.FileMode) {
		info, err := os.Stat(a.socketPath)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm())
	}
	requireMode(0o600)
	require.Contains(t, cli.runFailingCommand(exitConflict, "agent", "--socket", a.socketPath), "in use by another agent")
	require.NoError(t, os.Remove(a.socketPath+".lock"))
	require.Contains(t, cli.runFailingCommand(exitConflict, "agent", "--socket", a.socketPath), "in use by another process")
	require.Contains(t, a.cli.runFailingCommand(exitUsage, "agent", "--socket", a.socketPath+"2"), "must be a gateway's host:port")
	a.cli.acquireAndRelease(a.lockPath)

	filePath := a.socketPath + ".txt"
	require.NoError(t, os.WriteFile(filePath, []byte("data"), 0o600))
	rejected := cli.startCommand("agent", "--socket", filePath)
	receiveValue(t, rejected.exited)
	require.Contains(t, rejected.stderr.String(), "is not a socket")
	require.Equal(t, "data", string(readFile(t, filePath)))

	a.sendSignal(syscall.SIGTERM)
	a.requireExit(0)
	require.NoFileExists(t, a.socketPath)
	a.startProcess("--socket-group", strconv.Itoa(os.Getgid()))
	requireMode(0o660)
}

// One client floods and reads, one floods and never reads, and one sends a malformed frame.
func testAgentIsolatesClients(t *testing.T, c *testCluster) {
	var flooders sync.WaitGroup
	t.Cleanup(flooders.Wait)
	a := c.startAgent()
	for _, request := range []*meridianv1.Request{
		{Id: 1, Operation: meridianv1.Operation_OPERATION_PING},
		{Id: 1, Operation: meridianv1.Operation_OPERATION_GET, Namespace: usEast, Name: "flood"},
	} {
		socket, frame := a.dialSocket(), protocol.AppendFrame(nil, bytes.Repeat(protocol.AppendItem(nil, request), 20_000))
		flooders.Go(func() {
			for err := protocol.WritePreface(socket, protocol.ClientMagic); err == nil; {
				_, err = socket.Write(frame)
			}
		})
		if request.Operation == meridianv1.Operation_OPERATION_PING {
			flooders.Go(func() { _, _ = io.Copy(io.Discard, socket) })
		}
	}
	malformed := a.dialSocket()
	_, err := malformed.Write(protocol.AppendFrame(protocol.AppendPreface(nil, protocol.ClientMagic), []byte("not protobuf")))
	require.NoError(t, err)
	reply, _ := io.ReadAll(malformed)
	require.Contains(t, string(reply), "cannot be decoded")

	session, err := a.connectClient().NewSession(client.WithTTL(shortTTL))
	require.NoError(t, err)
	held := receiveValue(t, c.startAcquire(session, a.lockPath+"/held")).requireGrant(t)
	var latencies []time.Duration
	for end := time.Now().Add(2 * time.Second); len(latencies) < 100 || time.Now().Before(end); {
		start := time.Now()
		grant, err := session.Acquire(c.ctx, a.lockPath)
		require.NoError(t, err)
		latencies = append(latencies, time.Since(start))
		require.NoError(t, grant.Release(c.ctx))
	}
	require.True(t, held.Valid())
	slices.Sort(latencies)
	t.Logf("%d acquisitions during the flood: p50 %s, max %s", len(latencies), latencies[len(latencies)/2], slices.Max(latencies))
}

func testAgentGatewayLoss(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder, token := a.startHolder(a.cli, agentTTL)
	successor := a.startSuccessor()
	survivor := a.cli.startCommand("elect", "--stop-timeout=0", "--ttl", agentTTL.String(), a.lockPath+"/other", "value")
	survivorToken := parseInteger(t, survivor.waitForLine(`(\d+)`)[0])

	require.NoError(t, c.Kill(usEast))
	a.waitForLog("no gateway is reachable")
	require.Contains(t, a.cli.runFailingCommand(exitUnavailable, "get", a.lockPath), "the host agent has no gateway connection")
	killProcess(holder)
	c.recoverNodes(usEast)
	requireRelease(t, successor, token)
	require.Equal(t, survivorToken, a.cli.getLock(a.lockPath+"/other").Token)
}

// Each node is paused in turn, so one of them is the agent's gateway.
func testAgentFrozenGateway(t *testing.T, c *testCluster) {
	a := c.startAgent()
	holder, token := a.startHolder(a.cli, agentTTL)
	for _, node := range c.ListNodes() {
		if node.Group == usEast {
			require.NoError(t, c.Pause(node.Name))
			state, err := a.connectClient().Get(c.ctx, a.lockPath, client.WithWaitForAvailability())
			require.NoError(t, err)
			require.Equal(t, token, state.Token)
			require.NoError(t, c.Resume(node.Name))
		}
	}
	// The agent logs a connection asynchronously, so the line can follow that connection's first response.
	waitUntil(t, func(t *assert.CollectT) {
		require.Greater(t, strings.Count(a.stderr.String(), "connected to a gateway"), 1)
	})
	require.NoError(t, c.WaitUntilReady(c.ctx))
	successor := a.startSuccessor()
	killProcess(holder)
	requireRelease(t, successor, token)
}

const typeScriptHolder = `
const [module, path, ttlMs] = process.argv.slice(1);
const client = await (await import(module)).Client.connect();
await client.createSession({ ttlMs: +ttlMs }).acquire(path + "/unbound", { waitForAvailability: true });
await client.createSession({ ttlMs: +ttlMs, releaseOnExit: true }).acquire(path, { waitForAvailability: true });`

// Node.js has no pidfd, so it names its process by PID namespace and PID.
func testAgentTypeScriptClient(t *testing.T, c *testCluster) {
	module, err := filepath.Abs(filepath.Join(drivertest.BuildDriver(t, "typescript"), "../../dist/src/index.js"))
	require.NoError(t, err)
	for _, restartsAgent := range []bool{false, true} {
		a := c.startAgent()
		holder := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", typeScriptHolder, module, a.lockPath, strconv.FormatInt(agentTTL.Milliseconds(), 10))
		holder.Env, holder.Stderr = a.cli.environment, t.Output()
		require.NoError(t, holder.Start())
		t.Cleanup(func() { _ = holder.Wait() })
		waitUntil(t, func(t *assert.CollectT) { require.True(t, a.cli.getLock(a.lockPath).Held) })
		successor := a.startSuccessor()
		if restartsAgent {
			killProcess(a.process)
			a.startProcess()
			a.waitForClient(successor)
		}
		require.NoError(t, holder.Process.Kill())
		requireRelease(t, successor, 0)
		require.True(t, a.cli.getLock(a.lockPath+"/unbound").Held)
	}
}
