package httpapi_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

const servicePath = "/meridian.v1.LockService/"

func TestElectionLifecycle(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	api := c.connect("worker", 0)
	stream, err := api.Watch(ctx, &meridianv1.WatchRequest{Lock: lockPath})
	require.NoError(t, err)
	receiveState := func() *meridianv1.LockState {
		require.True(t, stream.Receive(), stream.Err())
		return stream.Msg()
	}
	require.False(t, receiveState().Held)

	release := api.holdLock()
	require.Equal(t, release.Token, receiveState().Token)
	_, err = api.Proclaim(ctx, &meridianv1.ProclaimRequest{Session: release.Session, Lock: lockPath, Token: release.Token, Value: []byte("address"), Sequence: 1})
	require.NoError(t, err)
	require.Equal(t, "address", string(receiveState().Value))

	successor := api.openSession("successor")
	_, err = api.Acquire(ctx, &meridianv1.AcquireRequest{Session: successor, Lock: "orders/free", AdditionalLocks: []string{lockPath}, AcquireId: 2})
	requireStatus(t, err, connect.CodeAborted, meridianv1.Status_STATUS_LOCKED)
	page, err := api.List(ctx, &meridianv1.ListRequest{Namespace: "orders"})
	require.NoError(t, err)
	require.Len(t, page.Locks, 1)

	release.Successor = "successor"
	_, err = api.Release(ctx, release)
	requireStatus(t, err, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_FAILED_PRECONDITION)
	awaitGrant := api.startWait(ctx, successor, 1)
	api.waitForWaiterCount(1)
	release.Sequence++
	api.releaseLock(release)
	grant, err := awaitGrant()
	require.NoError(t, err)
	state := receiveState()
	if !state.Held { // The lock is free during its offer, and a watch may skip that state.
		state = receiveState()
	}
	require.Equal(t, grant.Token, state.Token)
	_, err = api.ValidateToken(ctx, &meridianv1.ValidateTokenRequest{Lock: lockPath, Token: release.Token})
	requireStatus(t, err, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_NOT_HELD)

	for range 2 {
		_, err = api.CloseSession(ctx, &meridianv1.CloseSessionRequest{Session: successor})
		require.NoError(t, err)
	}
	require.False(t, receiveState().Held)
	renewed, err := api.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{successor, api.openSessionWithTTL("", 20_000)}})
	require.NoError(t, err)
	require.True(t, renewed.EqualVT(&meridianv1.RenewSessionsResponse{Renewals: []*meridianv1.SessionRenewal{{Expired: true}, {ValidityMs: 20_000}}}), renewed)
}

func TestJSON(t *testing.T) {
	t.Parallel()
	api := startCluster(t).connect("operator", 0).useJSON()
	session := api.openSession("")
	acquire := func(fields string) string { return fmt.Sprintf(`{"session": %q, %s}`, session, fields) }
	for _, test := range []struct {
		method, body string
		status       int
		pattern      string
	}{
		{"Get", `{"lock": "orders/book"}`, 200, `"held": ?false`},
		{"Acquire", acquire(`"lock": "orders/book", "acquire_id": 1`), 200, `"token": ?"\d+", ?"validity_ms": ?\d+`},
		{"Acquire", acquire(`"lock": "orders/book", "acquire_id": 2`), 409, `lock is taken`},
		{"Acquire", acquire(`"lock": "orders/book", "wait": 5`), 400, `unknown field`},
		{"Acquire", acquire(`"lock": "orders/book", "wait_ms": 3600001`), 400, `wait_ms \(3600001\)`},
		{"Acquire", acquire(`"lock": "payroll/book"`), 400, `session's namespace`},
		{"Acquire", acquire(`"lock": "orders/a", "acquire_id": 3, "value": "` + strings.Repeat("A", 8000) + `"`), 400, `value`},
		{"Acquire", acquire(`"lock": "` + strings.Repeat("A", protocol.MaxFrameSize) + `"`), 400, `larger than`},
		{"Cancel", acquire(`"lock": "orders/book"`), 400, `acquire_id`},
		{"CloseSession", `{"session": "` + session[:len(session)-2] + `"}`, 400, `handle from OpenSession`},
		{"RenewSessions", `{}`, 400, `number of sessions \(0\)`},
		{"OpenSession", `{"namespace": "orders", "ttl_ms": 5}`, 400, `ttl_ms \(5\)`},
		{"Get", `{"lock": "absent/book"}`, 404, `does not exist`},
		{"Admin", `{"get_directory": {}}`, 200, `"payroll"`},
	} {
		status, body := api.sendRequest(servicePath+test.method, test.body)
		require.Equal(t, test.status, status, body)
		require.Regexp(t, test.pattern, body)
	}

	response, err := (&http.Client{Transport: api.transport}).Get(api.url + "/v1/watch?lock=" + lockPath)
	require.NoError(t, err)
	defer response.Body.Close()
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, `"held":true`)
}

func TestRightsLimitsAndAuditLogApply(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	operator, worker := c.connect("operator", 0), c.connect("worker", 0)
	release := operator.holdLock()
	requireDenial := func(_ any, err error) {
		requireStatus(t, err, connect.CodePermissionDenied, meridianv1.Status_STATUS_PERMISSION_DENIED)
	}
	requireDenial(worker.Release(ctx, release))
	requireDenial(worker.OpenSession(ctx, &meridianv1.OpenSessionRequest{Namespace: "payroll"}))
	requireDenial(worker.ForceRelease(ctx, &meridianv1.ForceReleaseRequest{Lock: lockPath, Token: release.Token}))
	requireDenial(c.connect("unlisted", 0).Get(ctx, &meridianv1.GetRequest{Lock: lockPath}))

	anonymous := c.connect("operator", 0)
	anonymous.transport.TLSClientConfig.GetClientCertificate = nil
	_, err := anonymous.Get(ctx, &meridianv1.GetRequest{Lock: lockPath})
	require.Error(t, err)

	holder, err := operator.ForceRelease(ctx, &meridianv1.ForceReleaseRequest{Lock: lockPath, Token: release.Token})
	require.NoError(t, err)
	require.Equal(t, release.Token, holder.Token)
	audit, err := os.ReadFile(filepath.Join(c.config.Nodes[0].DataDirectory, "audit.log"))
	require.NoError(t, err)
	require.Regexp(t, `"operator".*127\.0\.0\.1:\d+.*FORCE_RELEASE`, string(audit))

	startWatch := func(ctx context.Context) error {
		stream, err := worker.Watch(ctx, &meridianv1.WatchRequest{Lock: lockPath})
		require.NoError(t, err)
		stream.Receive()
		return stream.Err()
	}
	watchCtx, cancel := context.WithCancel(ctx)
	require.NoError(t, startWatch(watchCtx))
	requireStatus(t, startWatch(ctx), connect.CodeResourceExhausted, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED)
	cancel()
	polltest.WaitUntil(t, testTimeout, func() bool { return startWatch(ctx) == nil })
}

// A native request with a very high ID has the effect of a gateway whose wall clock is far ahead.
func TestSessionWorksAfterHigherRequestID(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	release := api.holdLock()
	c.proclaimWithRequestID(api, release, uint64(time.Now().AddDate(100, 0, 0).UnixMicro()))
	api.releaseLock(release)
	require.False(t, api.getState().Held)
}

func TestRequestIDAtLimitAffectsOnlyItsSession(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	release := api.holdLock()
	c.proclaimWithRequestID(api, release, math.MaxInt64)
	_, releaseErr := api.Release(t.Context(), release)

	for gatewayIndex, lock := range []string{"orders/first", "orders/second"} {
		_, err := c.connect("worker", gatewayIndex).Acquire(t.Context(), &meridianv1.AcquireRequest{Session: api.openSession("unaffected"), Lock: lock, AcquireId: 1})
		require.NoError(t, err)
	}
	requireStatus(t, releaseErr, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_FAILED_PRECONDITION)
	require.ErrorContains(t, releaseErr, "9223372036854775807")
}

// proclaimWithRequestID uses the native protocol to set the last request ID of a session.
func (c *cluster) proclaimWithRequestID(api *caller, release *meridianv1.ReleaseRequest, requestID uint64) {
	t := c.t
	handle, err := base64.RawURLEncoding.DecodeString(release.Session)
	require.NoError(t, err)
	frame := protocol.AppendItem(protocol.BeginFrame(nil), &meridianv1.Request{
		Id: requestID, Operation: meridianv1.Operation_OPERATION_PROCLAIM, Namespace: "orders", Name: "book", Token: release.Token,
		SessionId: binary.BigEndian.Uint64(handle[1:]), Incarnation: binary.BigEndian.Uint64(handle[9:]), Value: []byte("native"),
	})
	protocol.FinishFrame(frame)
	conn, err := tls.Dial("tcp", c.config.Nodes[1].ClientAddress, c.loadCredentials("worker").DialConfig(""))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, protocol.WritePreface(conn, protocol.ClientMagic))
	_, err = conn.Write(frame)
	require.NoError(t, err)
	polltest.WaitUntil(t, testTimeout, func() bool { return string(api.getState().Value) == "native" })
}

func TestReflectionDescribesService(t *testing.T) {
	t.Parallel()
	api := startCluster(t).connect("worker", 0)
	stream := grpcreflect.NewClient(&http.Client{Transport: api.transport}, api.url, connect.WithGRPC()).NewStream(t.Context())
	files, err := stream.FileContainingSymbol(meridianv1connect.LockServiceName)
	require.NoError(t, err)
	require.Equal(t, "LockService", files[0].Service[0].GetName())
	_, err = stream.Close()
	require.NoError(t, err)
}

func TestUnknownBinaryFieldIsRejected(t *testing.T) {
	t.Parallel()
	api := startCluster(t).connect("worker", 0)
	request := &meridianv1.AcquireRequest{Session: api.openSession(""), Lock: lockPath, AcquireId: 1}
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	_, err := api.Acquire(t.Context(), request)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), err)
	require.ErrorContains(t, err, "field 999 of AcquireRequest is unknown")
	require.False(t, api.getState().Held)
}
