package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestCandidateQueryMatchesTheWholeNameAndLabel(t *testing.T) {
	f := newFixture(t)
	for sessionID := range uint64(3) {
		f.acquire(1+sessionID, "leader")
	}
	listCandidate := func(name string, sessionID uint64) []*meridianv1.WaiterState {
		query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, Prefix: name, CandidateLabel: getSessionLabel(sessionID)}
		return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page.Waiters
	}
	require.EqualValues(t, 3, listCandidate("leader", 3)[0].SessionId)
	require.Empty(t, listCandidate("leader", 1), "the holder is no candidate")
	require.Empty(t, listCandidate("lead", 3))
}

func TestPageTokenIsRejectedAfterARestore(t *testing.T) {
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS, PageSize: 1}
	for logIndex, expectedStatus := range []meridianv1.Status{statusOK, meridianv1.Status_STATUS_FAILED_PRECONDITION} {
		f, floor := newFixture(t), int64(logIndex+1)<<60
		f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, TokenFloor: floor, TokenLimit: floor + 1<<32})
		f.state.view.LogId = uint64(logIndex + 1)
		f.acquire(1, "a", "b", "c")
		response := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query})
		require.Equal(t, expectedStatus, response.Status)
		query.PageToken = response.Page.GetNextPageToken()
	}
}

func TestCandidateIsListedOnlyIfAReleaseAcceptsIt(t *testing.T) {
	for name, addCandidate := range map[string]func(*fixture){
		"multi-lock": func(f *fixture) { f.acquire(2, "a", "b") },
		"disconnected": func(f *fixture) {
			f.acquire(2, "a")
			f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 2})
		},
		"revoked": func(f *fixture) {
			f.acquire(2, "a")
			f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "b", Token: f.acquire(2, "b").Token})
		},
	} {
		f := newFixture(t)
		token := f.acquire(1, "a").Token
		addCandidate(f)
		require.Empty(t, f.queryPage(&meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, Prefix: "a", CandidateLabel: getSessionLabel(2)}).Waiters, name)
		require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.releaseToSuccessor(token, 0), name)
	}
}
