package lockstate

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const testTick = 20 * time.Millisecond

func getNumberedNamespace(index int) string { return fmt.Sprintf("namespace-%02d", index) }

func (f *fixture) applyNumberedNamespaces(count int) {
	view := &meridianv1.Directory{Index: f.state.view.Index + 1, DurationMs: 15_000, Groups: []*meridianv1.Group{{Name: "local"}}}
	for index := range count {
		view.Namespaces = append(view.Namespaces, &meridianv1.Namespace{
			Name: getNumberedNamespace(index), Group: "local", Epoch: 1, TableId: 1, Policy: meridianv1.Policy_POLICY_ANY_PEER,
		})
	}
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
}

// Each session takes one lock in a random namespace, and is never renewed.
func TestSessionsOfManyNamespacesExpireOnTimeAndAreReclaimed(t *testing.T) {
	const namespaceCount, sessionCount = 40, 500
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	expiryTimes := map[uint64]clock.Instant{}
	for step := uint64(1); step <= sessionCount || len(expiryTimes) > 0; step++ {
		if step%100 == 1 {
			f.applyNumberedNamespaces(namespaceCount)
		}
		if step <= sessionCount {
			request, ttlMs := buildAcquire(step, false, fmt.Sprint(step)), 1000+random.Uint32N(3000)
			request.Namespace, request.Attach = getNumberedNamespace(random.IntN(namespaceCount)), &meridianv1.Attach{TtlMs: ttlMs}
			require.Equal(t, statusOK, f.write(request).Status)
			expiryTimes[step] = f.context.Now.Add(f.context.Drift.AddMargin(clock.FromMilliseconds(ttlMs)))
		}
		for _, command := range f.advanceClock(testTick) {
			for _, id := range command.GetExpire().GetSessionIds() {
				require.GreaterOrEqual(t, f.context.Now, expiryTimes[id])
				delete(expiryTimes, id)
			}
			f.apply(command)
		}
		for id, expiryTime := range expiryTimes {
			require.Greater(t, expiryTime, f.context.Now, "session %d is overdue", id)
		}
		if step%25 == 0 {
			f.requireSameReclaimAfterRestore(30)
		}
	}
	f.reclaim(10 * sessionCount)
	for _, table := range f.state.tables {
		require.Zero(t, table.Sessions.GetCount(), table.Namespace.Name)
	}
}

// requireSameReclaimAfterRestore compares with a replica whose worklist has no history.
func (f *fixture) requireSameReclaimAfterRestore(budget uint32) {
	restored := newFixture(f.t)
	var err error
	restored.state, err = Restore(encodeSnapshot(f.t, f.state), f.context.Now)
	require.NoError(f.t, err)
	f.reclaim(budget)
	restored.reclaim(budget)
	for index, table := range f.state.tables {
		other := restored.state.tables[index]
		require.Len(f.t, other.UrgentSessions, len(table.UrgentSessions), table.Namespace.Name)
		require.Len(f.t, other.RemainingSessions, len(table.RemainingSessions), table.Namespace.Name)
	}
}

func TestIdleSessionsShareExpiryCommands(t *testing.T) {
	const sessionCount = 100
	f := newFixture(t)
	var commandCount, expiredCount int
	for step := range uint64(2 * testTTL / testTick) {
		if step < sessionCount {
			f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: step + 1})
		}
		for _, command := range f.advanceClock(testTick) {
			commandCount, expiredCount = commandCount+1, expiredCount+len(command.GetExpire().GetSessionIds())
		}
	}
	require.Equal(t, sessionCount, expiredCount)
	require.LessOrEqual(t, commandCount, int(sessionCount*testTick/scanInterval)+1)
}

func TestIdleSessionThatStartsToWaitIsDisconnectedOnTime(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: 2})
	require.Empty(t, f.advanceClock(testTick))
	require.Equal(t, statusQueued, f.acquire(2, "a").Status)
	commands := f.advanceClock(testTTL / 2)
	require.Len(t, commands, 1)
	require.Equal(t, []uint64{2}, commands[0].GetDisconnect().GetSessionIds())
}
