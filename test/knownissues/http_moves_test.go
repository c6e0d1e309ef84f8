package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// The holder and both groups are in usEast. The round trip to the global leader exceeds the TTL, but not the 3 s for which a client library is renewed.
func TestHTTPHolderWithAShortTTLSurvivesAMove(t *testing.T) {
	const ttl, destination = time.Second, "us-east-g2"
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: twoRegions, GroupsPerRegion: 2})
	require.NoError(t, c.Terminate("us-east-voter"))
	require.NoError(t, c.Slow(usEast, "", wanproxy.Conditions{Delay: ttl / 2}))
	operator := c.newClientOf(euCentral)
	move := &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: usEast, Group: destination}}
	isMoved := func() bool {
		response, err := operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		if err != nil {
			return false
		}
		namespace := directory.FindNamespace(response.Directory, usEast)
		if namespace.Group != destination && namespace.Move == nil {
			_, _ = operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: move}) // The next check repeats a rejected or aborted move.
		}
		return namespace.Group == destination
	}

	service, deadline := c.newHTTPService(usEast), time.Time{}
	var opened *meridianv1.OpenSessionResponse
	require.True(t, isMetWithin(stepTimeout, func() bool {
		sentAt := time.Now()
		var err error
		opened, err = service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: clock.ToMilliseconds(ttl)})
		deadline = sentAt.Add(clock.FromMilliseconds(opened.GetValidityMs()))
		return err == nil
	}))
	moved, margin := make(chan bool, 1), ttl
	go func() {
		isComplete := isMetWithin(stepTimeout, isMoved)
		time.Sleep(2 * ttl) // The outcome reaches usEast meanwhile.
		moved <- isComplete
	}()
	for ; len(moved) == 0; time.Sleep(ttl / protocol.RenewalsPerTTL) {
		sentAt := time.Now()
		response, err := service.RenewSessions(c.ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{opened.Session}})
		if margin = min(margin, time.Until(deadline)); err == nil && response.Renewals[0].ValidityMs > 0 {
			deadline = sentAt.Add(clock.FromMilliseconds(response.Renewals[0].ValidityMs))
		}
	}
	require.True(t, <-moved)
	expectFailure(t, margin > 0, "each renewal is answered before the session's deadline; the least margin is %s", margin)
}
