package e2e

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// startJob runs the cron recipe of docs/using/minimum-holds.md. The job prints "ran", and then runs script.
func (r commandRunner) startJob(path, minHold, script string) *process {
	return r.startCommand("lock", "--try", "--ttl", "2s", "--min-hold", minHold, path, "--", "sh", "-c", "echo ran; "+script)
}

func (r commandRunner) requireJobRejected(path, minHold string) {
	r.t.Helper()
	job := r.startJob(path, minHold, "true")
	job.requireExit(exitLocked)
	require.Empty(r.t, job.stdout.String())
	require.Contains(r.t, job.stderr.String(), "minimum hold")
}

// waitForRetention returns the token of the grant of path, once that has ended and only its minimum hold remains.
func (r commandRunner) waitForRetention(path string) int64 {
	var report struct {
		Held          bool  `json:"held"`
		RetainedToken int64 `json:"retained_token,string"`
		RetainedMs    int64 `json:"retained_ms"`
	}
	for startedAt := time.Now(); report.RetainedToken == 0; time.Sleep(pollInterval) {
		require.Less(r.t, time.Since(startedAt), stepTimeout, "%s is not retained", path)
		r.runJSONCommand(&report, "get", path)
	}
	require.False(r.t, report.Held)
	require.Positive(r.t, report.RetainedMs)
	return report.RetainedToken
}

func TestCronJobRunsAtMostOnce(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	c.runStep("end of the command", testMinHoldAfterTheCommand)
	for name, signal := range map[string]syscall.Signal{"pause": syscall.SIGSTOP, "crash": syscall.SIGKILL} {
		c.runStep(name, func(_ *testing.T, c *testCluster) {
			cli, path := c.newCLI(usEast), "us-east/"+name
			job := cli.startJob(path, "1h", "exec sleep 600")
			job.waitForLine("ran")
			job.sendSignal(signal)
			cli.waitForRetention(path)
			c.newCLI(euCentral).requireJobRejected(path, "1h")
		})
	}
	c.runStep("HTTP", testMinHoldOverHTTP)
	c.runStep("takeover", testTakeoverForgetsNoHoldAndNoClose)
}

func testMinHoldAfterTheCommand(t *testing.T, c *testCluster) {
	const path = "us-east/finished"
	cli := c.newCLI(usEast)
	cli.startJob(path, "1h", "exit 3").requireExit(3)
	token := cli.waitForRetention(path)
	cli.requireJobRejected(path, "1h")
	cli.runFailingCommand(exitLocked, "lock", "--try", "--ttl", "2s", path, "--", "true")
	require.Contains(t, cli.runCommand("get", path), "retained token="+strconv.FormatInt(token, 10))

	require.Contains(t, cli.runCommand("force-release", path), "minimum hold")
	startedAt := time.Now()
	cli.startJob(path, "2s", "true").requireExit(0)
	c.acquireLock(usEast, path)
	require.GreaterOrEqual(t, time.Since(startedAt), 2*time.Second)
}

func testMinHoldOverHTTP(t *testing.T, c *testCluster) {
	service := c.newHTTPService(usEast)
	tryJob := func() error {
		opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: 5000})
		require.NoError(t, err)
		_, acquireErr := service.Acquire(c.ctx, &meridianv1.AcquireRequest{Session: opened.Session, Lock: "us-east/http", AcquireId: 1, MinHoldMs: 3_600_000})
		_, err = service.CloseSession(c.ctx, &meridianv1.CloseSessionRequest{Session: opened.Session})
		require.NoError(t, err)
		return acquireErr
	}
	require.NoError(t, tryJob())
	var rejection *connect.Error
	require.ErrorAs(t, tryJob(), &rejection)
	require.Equal(t, connect.CodeAborted, rejection.Code())
	require.Equal(t, "ERROR_REASON_MINIMUM_HOLD", rejection.Meta().Get("Meridian-Reason"))
	require.Greater(t, parseInteger(t, rejection.Meta().Get("Meridian-Retry-After-Ms")), int64(3_000_000))
}

// A takeover's table knows neither the minimum holds of the lost one, nor its closed sessions. A stalled
// connection can delay a copy of a request for 10 s, and a takeover can follow the last answer within 4 s.
func testTakeoverForgetsNoHoldAndNoClose(t *testing.T, c *testCluster) {
	const path = "eu-central/job"
	sendRequest := func(request *meridianv1.Request) *meridianv1.Response {
		return dialGateway(t, c.getSettings(usEast)).sendRequest(request)
	}
	pong := sendRequest(&meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_PING})
	attach := &meridianv1.Attach{TtlMs: 5000, Nonce: 1, DirectoryLogId: pong.DirectoryLogId, DirectoryIndex: pong.DirectoryIndex}
	acquire := &meridianv1.Request{
		Id: 1, Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: euCentral, SessionId: 1, Attach: attach, Name: "closed",
	}
	closeSession := &meridianv1.Request{Id: 2, Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: euCentral, SessionId: 1, Attach: attach}
	require.Equal(t, meridianv1.Status_STATUS_OK, sendRequest(acquire).Status)
	require.Equal(t, meridianv1.Status_STATUS_OK, sendRequest(closeSession).Status)
	require.Equal(t, meridianv1.Status_STATUS_SESSION_EXPIRED, sendRequest(acquire).Status)
	c.newCLI(euCentral).startJob(path, "1h", "true").requireExit(0)
	earlierSession := c.newSession(usEast)

	require.NoError(t, c.Kill(euCentral))
	receiveValue(t, c.startAcquire(earlierSession, "eu-central/after-takeover")).requireGrant(t)
	cli := c.newCLI(usEast)
	cli.requireJobRejected(path, "1h")
	response := sendRequest(acquire)
	require.Equal(t, meridianv1.Status_STATUS_RETRY, response.Status, response.Message)
	require.Greater(t, response.DirectoryIndex, attach.DirectoryIndex)
	require.False(t, cli.getLock("eu-central/closed").Held)

	waitUntil(t, func(t *assert.CollectT) { // A job with a short hold runs again.
		_, err := earlierSession.TryAcquire(c.ctx, "eu-central/frequent-job", client.WithMinHold(time.Second))
		require.NoError(t, err)
	})
}
