package lockstate

import (
	"cmp"

	"github.com/tidwall/btree"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// repeatedScanDivisor reduces the budget of every scan of the waiters but a leader's first.
const repeatedScanDivisor = 8

// waiterSchedule is a leader's index of the acquisitions that have a timeout, or need another probe.
type waiterSchedule struct {
	// checks is nil until its first entry.
	checks *btree.BTreeG[waiterCheck]
	// A scan of all waiters finds those that an earlier leader had scheduled. It continues at nextWaiter.
	nextWaiter lockstore.WaiterSlot
	// nextScanTime is 0 during the first scan. Later ones only guard against a missing entry, so they schedule no tick.
	nextScanTime clock.Instant
}

// waiterCheck is when to check the acquisition whose first waiter has index. It is obsolete unless time is that probe's checkTime.
type waiterCheck struct {
	time     clock.Instant
	revision protocol.Token
	index    lockstore.WaiterSlot
}

func (c waiterCheck) precedesCheck(other waiterCheck) bool {
	return cmp.Or(cmp.Compare(c.time, other.time), cmp.Compare(c.revision, other.revision)) < 0
}

// scheduleWaiterCheck makes checkWaiter visit the acquisition of a waiter no later than checkTime.
func (r *currentRules) scheduleWaiterCheck(index lockstore.WaiterSlot, checkTime clock.Instant) {
	probe, schedule := r.getProbe(index), &r.waiterSchedule
	if probe.checkTime != 0 && probe.checkTime <= checkTime {
		return
	}
	if schedule.checks == nil {
		schedule.checks = btree.NewBTreeGOptions(waiterCheck.precedesCheck, btree.Options{NoLocks: true})
	}
	probe.checkTime = checkTime
	schedule.checks.Load(waiterCheck{checkTime, probe.revision, r.records.GetFirstWaiter(index)}) // Most times are the latest so far.
	r.table.scheduleScan(checkTime)
}

// checkDueWaiters spends up to budget on the scheduled checks, and again on the scan. It leaves the rest to the next tick.
func (r *currentRules) checkDueWaiters(budget int, due *timeouts) {
	r.scanWaiters(budget, due)
	for checks, now := r.waiterSchedule.checks, r.table.getContext().Now; checks != nil && checks.Len() > 0; budget-- {
		check, _ := checks.Min()
		if now < check.time || budget <= 0 {
			r.table.scheduleScan(check.time)
			return
		}
		checks.PopMin()
		if probe := r.probes.ensureRecord(check.index); probe.checkTime == check.time && check.revision == r.records.Waiters.GetOrZero(check.index).Revision {
			probe.checkTime = 0
			for _, index := range r.records.GetAcquisition(check.index) {
				budget -= r.visitWaiter(index, due)
			}
		}
	}
}

func (r *currentRules) scanWaiters(budget int, due *timeouts) {
	schedule, now := &r.waiterSchedule, r.table.getContext().Now
	if now < schedule.nextScanTime {
		return
	}
	if schedule.nextScanTime != 0 {
		budget /= repeatedScanDivisor
	}
	end := r.records.Waiters.GetCapacity()
	for ; schedule.nextWaiter < end && budget > 0; schedule.nextWaiter, budget = schedule.nextWaiter+1, budget-1 {
		if r.records.Waiters.Get(schedule.nextWaiter).Session != 0 && r.getProbe(schedule.nextWaiter).checkTime == 0 {
			budget -= r.visitWaiter(schedule.nextWaiter, due) - 1
		}
	}
	if schedule.nextWaiter >= end {
		schedule.nextWaiter, schedule.nextScanTime = 0, now.Add(reprobeInterval)
	} else if schedule.nextScanTime == 0 {
		r.table.scheduleScan(now)
	}
}

// visitWaiter returns its cost. The waiters of an ended or expiring session only await their removal.
func (r *currentRules) visitWaiter(index lockstore.WaiterSlot, due *timeouts) (cost int) {
	previousCount := r.probeCount + len(due.silent)
	if owner := r.records.Waiters.Get(index).Session; !r.records.Sessions.Get(owner).HasEnded && !r.table.liveness.get(owner).isExpiring {
		r.checkWaiter(index, due)
	}
	return 1 + eventCost*(r.probeCount+len(due.silent)-previousCount)
}
