package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestSharedLocksAndPermits(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions[:2]})
	c.runStep("shared command", testSharedCommand)
	c.runStep("permits command", testPermitsCommand)
	c.runStep("HTTP", testModesOverHTTP)
	c.runStep("many readers through a move", testManyReadersThroughMove)
}

// startHolder runs a command under the lock at path, which prints its token and its slot.
func (r commandRunner) startHolder(path string, flags ...string) *process {
	script := `echo "token=$MERIDIAN_TOKEN slot=$MERIDIAN_SLOT/$MERIDIAN_PERMITS"; exec sleep 600`
	return r.startCommand(append(append([]string{"lock"}, flags...), path, "--", "sh", "-c", script)...)
}

const holderPattern = `token=(\d+) slot=(.*)`

func testSharedCommand(t *testing.T, c *testCluster) {
	const path = "us-east/account"
	cli := c.newCLI(usEast)
	var readers []*process
	var tokens []string
	for index := range 2 {
		readers = append(readers, cli.startHolder(path, "--shared", "--label", fmt.Sprint("reader-", index)))
		tokens = append(tokens, readers[index].waitForLine(holderPattern)[0])
	}
	var report clusterstatus.Lock
	cli.runJSONCommand(&report, "get", path)
	require.True(t, report.Held && report.Shared)
	require.Len(t, report.Holders, 2)
	for index, holder := range report.Holders {
		require.Equal(t, fmt.Sprint(tokens[index], "reader-", index), fmt.Sprint(holder.Token, holder.Label))
		require.NotEmpty(t, holder.Identity)
	}
	require.Contains(t, cli.runCommand("get", path), "shared holders=2")
	require.Contains(t, cli.runCommand("list", "holders", path), tokens[1])
	cli.runCommand("validate", "--shared", path, tokens[1])
	require.Contains(t, cli.runFailingCommand(exitNotHeld, "validate", path, tokens[1]), "mode shared")
	require.Contains(t, cli.runFailingCommand(exitConflict, "force-release", path), "2 holders")

	writer := cli.startHolder(path)
	c.waitForWaiterCount(path, 1)
	cli.runFailingCommand(exitLocked, "lock", "--try", "--shared", path, "--", "true")
	for _, reader := range readers {
		reader.sendSignal(syscall.SIGTERM)
	}
	require.Greater(t, parseInteger(t, writer.waitForLine(holderPattern)[0]), parseInteger(t, tokens[1]))
}

func testPermitsCommand(t *testing.T, c *testCluster) {
	const path = "us-east/jobs"
	cli := c.newCLI(usEast)
	first := cli.startHolder(path, "--permits", "2")
	require.Equal(t, "0/2", first.waitForLine(holderPattern)[1])
	second := cli.startHolder(path, "--permits", "2", "--ttl", "3s").waitForLine(holderPattern)
	require.Equal(t, "1/2", second[1])
	cli.runFailingCommand(exitLocked, "lock", "--try", "--permits", "2", path, "--", "true")
	require.Contains(t, cli.runFailingCommand(exitConflict, "lock", "--permits", "3", path, "--", "true"), "permits (3) must equal")
	for _, flags := range []string{"--permits 0", "--permits 10001", "--permits 2 --shared", "--permits 2 us-east/other"} {
		cli.runFailingCommand(exitUsage, strings.Fields("lock "+flags+" "+path+" -- true")...)
	}

	waiter := cli.startHolder(path, "--permits", "2")
	c.waitForWaiterCount(path, 1)
	require.Contains(t, cli.runCommand("list", "waiters", path), "permits=2")
	cli.runCommand("force-release", "--token", second[0], path)
	require.Equal(t, "1/2", waiter.waitForLine(holderPattern)[1])
}

func testModesOverHTTP(t *testing.T, c *testCluster) {
	service := c.newHTTPService(usEast)
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: 15_000})
	require.NoError(t, err)
	var lastAcquireID uint64
	acquire := func(request *meridianv1.AcquireRequest) (*meridianv1.AcquireResponse, error) {
		lastAcquireID++
		request.Session, request.AcquireId = opened.Session, lastAcquireID
		return service.Acquire(c.ctx, request)
	}
	for slot := range uint32(2) {
		_, err := acquire(&meridianv1.AcquireRequest{Lock: "us-east/http-shared", Shared: true})
		require.NoError(t, err)
		permit, err := acquire(&meridianv1.AcquireRequest{Lock: "us-east/http-permits", Permits: 2})
		require.NoError(t, err)
		validated, err := service.ValidateToken(c.ctx, &meridianv1.ValidateTokenRequest{Lock: "us-east/http-permits", Token: permit.Token, Permits: 2})
		require.NoError(t, err)
		require.Equal(t, []uint32{slot, slot}, []uint32{permit.Slot, validated.Slot})
	}
	_, err = acquire(&meridianv1.AcquireRequest{Lock: "us-east/http-permits", Permits: 3})
	var rejection *connect.Error
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, "ERROR_REASON_PERMIT_MISMATCH", rejection.Meta().Get("Meridian-Reason"))
	_, err = acquire(&meridianv1.AcquireRequest{Lock: "us-east/http-shared", Shared: true, Value: []byte("value")})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), err)
	page, err := service.List(c.ctx, &meridianv1.ListRequest{Namespace: usEast, Kind: meridianv1.ListKind_LIST_KIND_HOLDERS, Prefix: "http-"})
	require.NoError(t, err)
	require.Len(t, page.Holders, 4)
}

func testManyReadersThroughMove(t *testing.T, c *testCluster) {
	const namespace, path, readerCount = "readers", "readers/prices", 2000
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", namespace, "--region", usEast)
	connection := c.newClient(usEast)
	writer, err := c.newSession(usEast).Acquire(c.ctx, path, client.WithWaitForAvailability())
	require.NoError(t, err)
	results := make(chan acquireResult, readerCount)
	for index := range readerCount {
		session, err := connection.NewSession(client.WithLabel(strconv.Itoa(index)))
		require.NoError(t, err)
		session.AcquireAsync(c.ctx, path, func(grant *client.Grant, err error) { results <- acquireResult{grant: grant, err: err} },
			client.WithShared(), client.WithWaitForAvailability())
	}
	c.waitForWaiterCount(path, readerCount)
	require.NoError(t, writer.Release(c.ctx))
	var expectedTokens, listedTokens []int64
	for range readerCount {
		expectedTokens = append(expectedTokens, receiveValue(t, results).requireGrant(t).Token())
	}

	cli.runCommand("namespace", "move", namespace, "--to", threeRegions[1])
	state, err := connection.Get(c.ctx, path)
	require.NoError(t, err)
	require.EqualValues(t, readerCount, state.HolderCount)
	require.Len(t, state.Holders, protocol.MaxDescribedHolders)
	for holder, err := range connection.ListHolders(c.ctx, namespace, "") {
		require.NoError(t, err)
		listedTokens = append(listedTokens, holder.Token)
	}
	require.ElementsMatch(t, expectedTokens, listedTokens)
}
