package clusterstatus

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// fakeLocks adds lock tables to a fakeCluster.
type fakeLocks struct {
	*fakeCluster
	// queues has each lock's holder, or "-", and then its waiters. A session is written LABEL or LABEL#SUFFIX.
	queues map[string][]string
	// changesTokens gives each read of a lock a new token.
	changesTokens       bool
	readCount           int64
	unreadableNamespace string
}

func newFakeLocks(queues map[string]string) *fakeLocks {
	f := &fakeLocks{fakeCluster: newFakeCluster(), queues: map[string][]string{}}
	for path, queue := range queues {
		f.queues[path] = strings.Fields(queue)
		f.getReplica(path[:1] + "1").Namespaces[0].WaiterCount += uint64(len(f.queues[path]) - 1)
	}
	return f
}

func parseSession(namespace, session string) (id uint64, label string) {
	for _, character := range namespace + session {
		id = 31*id + uint64(character)
	}
	label, _, _ = strings.Cut(session, "#")
	return id, label
}

func (f *fakeLocks) GetLock(_ context.Context, path string) (*meridianv1.LockState, error) {
	namespace, name, _ := strings.Cut(path, "/")
	queue := f.queues[path]
	state := &meridianv1.LockState{Name: name, WaiterCount: uint32(max(len(queue)-1, 0))}
	if f.changesTokens {
		f.readCount++
	}
	if len(queue) > 0 && queue[0] != "-" {
		state.Held, state.Token = true, 1+f.readCount
		state.SessionId, state.Label = parseSession(namespace, queue[0])
	}
	return state, nil
}

// listItems yields the items that describe returns for each position of each queue in namespace.
func listItems[Item any](
	f *fakeLocks, namespace string, describe func(name string, position int, id uint64, label string) *Item,
) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		if namespace == f.unreadableNamespace {
			yield(nil, errors.New("permission denied"))
			return
		}
		for _, path := range slices.Sorted(maps.Keys(f.queues)) {
			name, isInNamespace := strings.CutPrefix(path, namespace+"/")
			for position, session := range f.queues[path] {
				id, label := parseSession(namespace, session)
				if item := describe(name, position, id, label); isInNamespace && item != nil && !yield(item, nil) {
					return
				}
			}
		}
	}
}

func (f *fakeLocks) ListLocks(_ context.Context, namespace, prefix string) iter.Seq2[*meridianv1.LockState, error] {
	return listItems(f, namespace, func(name string, position int, _ uint64, _ string) *meridianv1.LockState {
		if position > 0 || !strings.HasPrefix(name, prefix) {
			return nil
		}
		return &meridianv1.LockState{Name: name, Held: true}
	})
}

func (f *fakeLocks) ListWaiters(_ context.Context, namespace, _ string) iter.Seq2[*meridianv1.WaiterState, error] {
	return listItems(f, namespace, func(name string, position int, id uint64, label string) *meridianv1.WaiterState {
		if position == 0 {
			return nil
		}
		return &meridianv1.WaiterState{Name: name, SessionId: id, Label: label, Revision: int64(position)}
	})
}

func (f *fakeLocks) ListSessions(_ context.Context, namespace, _ string) iter.Seq2[*meridianv1.SessionState, error] {
	return listItems(f, namespace, func(_ string, _ int, id uint64, label string) *meridianv1.SessionState {
		return &meridianv1.SessionState{SessionId: id, Label: label, TtlMs: 10, ExpiresInMs: 9, LockCount: 1, WaiterCount: 1}
	})
}

func (f *fakeLocks) diagnoseLock(t *testing.T, path string) *LockDiagnosis {
	_, diagnosis, err := BuildReportWithLock(t.Context(), f, path)
	require.NoError(t, err)
	return diagnosis
}

func TestDiagnosisFollowsWaits(t *testing.T) {
	type queues = map[string]string
	for name, test := range map[string]struct {
		queues                       queues
		expectedCode, expectedReason string
	}{
		"no wait":       {queues{"a/x": "p q"}, "holder_renewing", "force-release`$"},
		"no cycle":      {queues{"a/x": "p", "a/y": "q p"}, "holder_waiting", `waits for "a/y" behind "q"$`},
		"backtick":      {queues{"a/x": "p", "a/y": "`q p"}, "holder_waiting", `behind "\\x60q"$`},
		"own lock":      {queues{"a/x": "p p"}, "holder_waiting", `behind "p"$`},
		"two paths":     {queues{"a/x": "p", "a/y": "q p", "a/z": "r p q"}, "holder_waiting", ""},
		"one namespace": {queues{"a/x": "#1 #2", "a/y": "#2 #1"}, "deadlock_suspected", `"a/y" behind session`},
		"two namespaces": {
			queues{"a/x": "p q", "b/y": "q p"},
			"deadlock_suspected", `waits for "b/y" behind "q", which waits for "a/x" behind "p"`,
		},
		"behind a cycle": {queues{"a/x": "p", "b/y": "q p r", "c/z": "r q"}, "deadlock_suspected", `"c/z" behind "r"`},
		"reserved lock":  {queues{"a/x": "p q", "a/y": "- q p"}, "deadlock_suspected", `"a/y" behind "q"`},
		"shared label":   {queues{"a/x": "p#1 q", "a/y": "p#2", "b/y": "q p#2"}, "holder_renewing", `have the label "p"`},
		"no labels":      {queues{"a/x": "#1 #2", "b/y": "#2 #1"}, "holder_renewing", "without a label"},
	} {
		t.Run(name, func(t *testing.T) {
			diagnosis := newFakeLocks(test.queues).diagnoseLock(t, "a/x")
			require.Equal(t, test.expectedCode, diagnosis.Code, diagnosis.Reason)
			require.Regexp(t, test.expectedReason, diagnosis.Reason)
		})
	}
}

func TestStandbysOfAnElectionSetAreNoDeadlock(t *testing.T) {
	f := newFakeLocks(map[string]string{"a/books/x": "p q", "a/books/y": "q p"})
	require.Equal(t, "deadlock_suspected", f.diagnoseLock(t, "a/books/x").Code)
	f.getReplica("a1").Namespaces[0].ElectionSets = []*meridianv1.ElectionSetStatus{{Name: "books"}}
	diagnosis := f.diagnoseLock(t, "a/books/x")
	require.Equal(t, "holder_renewing", diagnosis.Code)
	require.Contains(t, diagnosis.Reason, "leads this election")
}

func TestLocksThatChangeHoldersAreNoDeadlock(t *testing.T) {
	f := newFakeLocks(map[string]string{"a/x": "p q", "a/y": "q p"})
	f.changesTokens = true
	require.Equal(t, "holder_waiting", f.diagnoseLock(t, "a/x").Code)
}

func TestDiagnosisReportsAnIncompleteSearch(t *testing.T) {
	f := newFakeLocks(map[string]string{"a/x": "p q", "b/y": "q p"})
	f.unreadableNamespace = "b"
	require.Contains(t, f.diagnoseLock(t, "a/x").Reason, "namespace b failed: permission denied")

	f = newFakeLocks(map[string]string{"a/x": "p", "b/y": strings.Repeat("q ", maxListedRecords+2)})
	require.Contains(t, f.diagnoseLock(t, "a/x").Reason, "more than 10000")
}

func TestPrefixOfHeldLocksIsNotFree(t *testing.T) {
	f := newFakeLocks(map[string]string{"a/job-10": "p", "a/books!": "p", "a/books/x": "p"})
	for path, expectedCode := range map[string]string{
		"a/books": CodePrefix, "a/books/": CodePrefix, "a/job": CodePrefix, "a/job-1": "free", "b/books": "free",
	} {
		require.Equal(t, expectedCode, f.diagnoseLock(t, path).Code, path)
	}
	require.Contains(t, f.diagnoseLock(t, "a/job-1").Reason, `"a/job-10" is held`)
}

func TestGlobalElectionIsNoLossOfTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster()
		c.disconnectNodes("b")
		c.statuses[nodeRole{"a1", roleVoter, ""}].Consensus.State = "candidate"
		report, err := BuildReport(t.Context(), c)
		require.NoError(t, err)
		require.Equal(t, &Takeover{AwaitsGlobalElection: true}, report.Namespaces[1].Takeover)
		require.Contains(t, report.Namespaces[1].DescribeState(), "takeover after the global election")
		require.Len(t, report.Warnings, 2)
		require.Contains(t, report.Warnings[1].Message, "has yet to elect a leader")
	})
}
