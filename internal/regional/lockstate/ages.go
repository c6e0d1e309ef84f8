package lockstate

// Replicas exchange the ages of their sessions, so that no leader change prolongs a dead one.
//
//   - A new leader lowers renewedAt to the latest recordedAt of a majority. By the invariant of
//     renewals.go, that covers every acknowledged renewal. Guard AGE_MAJORITY.
//   - A follower that has restarted, paused or lagged has recorded its sessions too late. It lowers
//     recordedAt to its leader's value, which covers every renewal that the leader has shared, unless
//     it has recorded the session since it asked. Guard AGE_BEFORE_QUERY.
//
// An age needs no correction for drift. The wait for an expiry becomes a sum of disjoint
// intervals on several clocks, and the drift bound holds for each of them.

import (
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// renewalTolerance is how late a renewal may be before the leader lists its session.
	renewalTolerance = 300 * time.Millisecond
	// A page ends at maxAgesPerPage sessions or maxSlotsPerPage visited slots, so that it delays no request for long.
	maxAgesPerPage  = 4096
	maxSlotsPerPage = 65536
)

// ListAges returns the page at cursor, and the next cursor or nil. A follower lists every session.
// A leader lists those that it has inherited, and those with a lock or a waiter that have missed a renewal.
func (s *State) ListAges(cursor *peerpb.SessionCursor, isLeader bool, now clock.Instant) (page []*peerpb.SessionAges, next *peerpb.SessionCursor) {
	tables := s.ActiveTables()
	first, isFound := slices.BinarySearchFunc(tables, cursor.GetNamespace(), func(table *Table, name string) int {
		return strings.Compare(table.Namespace.Name, name)
	})
	var index lockstore.SessionSlot
	if isFound {
		index = lockstore.SessionSlot(cursor.GetSlot())
	}
	ageCount, slotCount := 0, 0
	for _, table := range tables[first:] {
		var ages *peerpb.SessionAges
		for ; int(index) < table.liveness.length; index++ {
			if slotCount++; ageCount == maxAgesPerPage || slotCount > maxSlotsPerPage {
				return page, &peerpb.SessionCursor{Namespace: table.Namespace.Name, Slot: uint32(index)}
			}
			age, isListed := table.getListedAge(index, isLeader, now)
			if !isListed {
				continue
			}
			if ageCount++; ages == nil {
				ages = &peerpb.SessionAges{Namespace: table.Namespace.Name, TableId: table.Namespace.TableId}
				page = append(page, ages)
			}
			ages.SessionIds, ages.AgesMs = append(ages.SessionIds, table.Sessions.Get(index).ID), append(ages.AgesMs, clock.ToMilliseconds(age))
		}
		index = 0
	}
	return page, nil
}

func (t *Table) getListedAge(index lockstore.SessionSlot, isLeader bool, now clock.Instant) (age time.Duration, isListed bool) {
	known := t.liveness.get(index)
	age = now.Sub(known.recordedAt)
	if isLeader {
		age = min(age, now.Sub(known.renewedAt))
	}
	needsMissedRenewal := isLeader && !known.isInherited
	record := t.Sessions.Get(index)
	if needsMissedRenewal && (age < t.getTTL(index)/protocol.RenewalsPerTTL+renewalTolerance || record.LockCount+record.WaiterCount == 0) {
		return 0, false
	}
	return age, record.ID != 0 && !record.HasEnded
}

// ApplyLeaderAges takes the leader's answer to a query that this follower sent at askedAt.
func (s *State) ApplyLeaderAges(page []*peerpb.SessionAges, askedAt, now clock.Instant) {
	s.visitAges(page, now, func(table *Table, index lockstore.SessionSlot, renewedAt clock.Instant) {
		table.liveness.get(index).lowerRecord(renewedAt, askedAt)
	})
}

// lowerRecord takes an instant that covers every renewal that the replica recorded before coveredUntil.
func (p *sessionLiveness) lowerRecord(renewedAt, coveredUntil clock.Instant) {
	if p.recordedAt < coveredUntil {
		p.recordedAt = min(p.recordedAt, renewedAt)
	}
}

// CountVoterAges takes the answer of another of voterCount voters to this leader. voterIndex is less than voterCount - 1.
func (s *State) CountVoterAges(page []*peerpb.SessionAges, voterIndex, voterCount int, now clock.Instant) {
	records := make([]clock.Instant, voterCount)
	s.visitAges(page, now, func(table *Table, index lockstore.SessionSlot, recordedAt clock.Instant) {
		known := table.liveness.get(index)
		if !known.isInherited {
			return
		}
		otherRecords := table.getVoterRecords(index, voterCount-1)
		otherRecords[voterIndex] = recordedAt
		records = append(append(records[:0], otherRecords...), known.recordedAt)
		slices.Sort(records)
		if renewedAt := records[voterCount/2]; renewedAt < known.renewedAt {
			known.renewedAt = renewedAt
			known.lowerRecord(renewedAt, known.heardAt) // heardAt is the start of the term.
			table.scheduleCheck(index, now)
		}
	})
}

// getVoterRecords returns the recordedAt of each other voter, or clock.Never if it has not answered.
func (t *Table) getVoterRecords(index lockstore.SessionSlot, otherVoterCount int) []clock.Instant {
	for len(t.voterRecords) < t.liveness.length*otherVoterCount {
		t.voterRecords = append(t.voterRecords, clock.Never)
	}
	return t.voterRecords[int(index)*otherVoterCount:][:otherVoterCount]
}

// visitAges converts the age of each session that this replica has to an instant on its clock.
func (s *State) visitAges(page []*peerpb.SessionAges, now clock.Instant, visit func(*Table, lockstore.SessionSlot, clock.Instant)) {
	for _, ages := range page {
		table := s.findTable(ages.Namespace, ages.TableId)
		for i := 0; table != nil && i < min(len(ages.SessionIds), len(ages.AgesMs)); i++ {
			if index := table.FindSession(ages.SessionIds[i]); index != 0 {
				visit(table, index, now.Add(-clock.FromMilliseconds(ages.AgesMs[i])))
			}
		}
	}
}
