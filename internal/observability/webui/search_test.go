package webui

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// namedSource has a holder and a waiter for each of names.
type namedSource struct {
	Source
	names []string
}

func (s namedSource) List(_ context.Context, request *meridianv1.ListRequest) (*meridianv1.ListPage, error) {
	page := &meridianv1.ListPage{}
	for _, name := range s.names {
		switch {
		case !strings.HasPrefix(name, request.Prefix):
		case request.Kind == meridianv1.ListKind_LIST_KIND_HOLDERS:
			page.Holders = append(page.Holders, &meridianv1.HolderState{Name: name})
		case request.Kind == meridianv1.ListKind_LIST_KIND_WAITERS:
			page.Waiters = append(page.Waiters, &meridianv1.WaiterState{Name: name})
		default:
			page.Locks = append(page.Locks, &meridianv1.LockState{Name: name, Held: true})
		}
	}
	return page, nil
}

func TestListingOfOneLockOmitsLongerNames(t *testing.T) {
	for _, tab := range []string{tabHolders, tabWaiters} {
		q := parseURL(t, (&view{LockPath: "orders/cfg"}).GetLockListingURL(tab))
		require.Equal(t, 1, readContents(t.Context(), namedSource{names: []string{"cfg", "cfg2"}}, q).countRows(), tab)
	}
}

func TestLeaderIsFoundByItsDisplayedName(t *testing.T) {
	for _, prefix := range []string{"S01", "books/S01"} {
		q := query{Namespace: "orders", Tab: tabLeaders, Set: "books", Prefix: prefix}
		require.Equal(t, 1, readContents(t.Context(), namedSource{names: []string{"books/S01", "books/S02"}}, q).countRows(), prefix)
	}
}

func TestLookupAndWarningsPrecedeFinishedTakeovers(t *testing.T) {
	var page strings.Builder
	require.NoError(t, pageTemplate.Execute(&page, &view{
		Report: &clusterstatus.Report{
			Takeovers: []clusterstatus.TakeoverEvent{{TakeoverOutcome: clusterstatus.TakeoverOutcome{Failback: clusterstatus.FailbackDone}}},
			Warnings:  []clusterstatus.Warning{{Severity: clusterstatus.SeverityCritical}},
		},
		LockPath: "orders/cfg", Lock: &clusterstatus.LockDiagnosis{},
	}))
	require.Regexp(t, `(?s)<section id="lock".*<section id="warnings".*<section id="takeovers"`, page.String())
}

func TestPageNamesLeaderlessElections(t *testing.T) {
	var page strings.Builder
	set := clusterstatus.ElectionSet{Namespace: "orders", Name: "books", LeaderlessCount: 3, LeaderlessElections: []string{"S01", "<S02>"}}
	require.NoError(t, pageTemplate.Execute(&page, &view{Report: &clusterstatus.Report{}, Sets: []setRow{{ElectionSet: set}}}))
	require.Regexp(t, `3 leaderless.*S01.*&lt;S02&gt;.*and others`, page.String())
}
