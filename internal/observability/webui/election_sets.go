package webui

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/protocol"
)

// setRow is an election set as it was last reported.
type setRow struct {
	clusterstatus.ElectionSet
	SeenAt time.Time
	// Absence says why the current report lacks the set, or is empty.
	Absence string
	// takenOverAt is that of the set's namespace at SeenAt.
	takenOverAt time.Time
}

// GetLeadersURL returns the page of the set's leaders.
func (r setRow) GetLeadersURL() string {
	q := query{Namespace: r.Namespace, Tab: tabLeaders}
	if r.Name != protocol.OmittedSetsName {
		q.Set = r.Name
	}
	return q.formatURL()
}

// getFaultRank is 0 for a set with a fault, and otherwise 1.
func (r setRow) getFaultRank() int {
	if r.Absence != "" || r.MemberCount == 0 || r.LeaderlessCount+r.UnresponsiveLeaderCount+r.FailingMemberCount > 0 {
		return 0
	}
	return 1
}

type setKey struct{ namespace, name string }

// setHistory has the sets of earlier page loads. An owner reports a set that has lost its instances, but a
// takeover loses that record with the table. Without this history, such a set would vanish from an open page.
type setHistory struct {
	mutex sync.Mutex
	rows  map[setKey]setRow
}

// listSets records the sets of report, and adds those that an outage hides. Sets with a fault come first.
func (h *setHistory) listSets(report *clusterstatus.Report, now time.Time) (rows []setRow) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recorded := map[setKey]setRow{}
	for _, set := range report.ElectionSets {
		row := setRow{ElectionSet: set, SeenAt: now, takenOverAt: findNamespace(report, set.Namespace).TakenOverAt}
		rows, recorded[setKey{set.Namespace, set.Name}] = append(rows, row), row
	}
	for key, row := range h.rows {
		if _, isReported := recorded[key]; isReported || now.Sub(row.SeenAt) > clusterstatus.TakeoverRetention {
			continue
		}
		switch namespace := findNamespace(report, key.namespace); {
		case namespace == nil: // The report may be that of another namespace.
		case !namespace.TakenOverAt.Equal(row.takenOverAt):
			row.Absence = "no instances since the takeover"
			rows = append(rows, row)
		case namespace.State != clusterstatus.StateServing:
			row.Absence = "not reported by its owner"
			rows = append(rows, row)
		default: // Its instances have stopped cleanly.
			continue
		}
		recorded[key] = row
	}
	h.rows = recorded
	slices.SortFunc(rows, func(a, b setRow) int {
		return cmp.Or(cmp.Compare(a.getFaultRank(), b.getFaultRank()), strings.Compare(a.Namespace, b.Namespace), strings.Compare(a.Name, b.Name))
	})
	return rows
}

// findNamespace returns nil if report has none called name.
func findNamespace(report *clusterstatus.Report, name string) *clusterstatus.Namespace {
	index, isFound := slices.BinarySearchFunc(report.Namespaces, name, func(namespace clusterstatus.Namespace, name string) int {
		return strings.Compare(namespace.Name, name)
	})
	if !isFound {
		return nil
	}
	return &report.Namespaces[index]
}
