package lockstate

import (
	"cmp"
	"time"

	"github.com/tidwall/btree"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

// retentionSchedule is a leader's index of the retained grants.
type retentionSchedule struct {
	// ends is nil until its first entry. It has at least one for each retained grant whose hold the scan has passed.
	ends *btree.BTreeG[retentionEnd]
	// A new leader scans the holds in slices, and continues at nextHold.
	nextHold       lockstore.Slot[lockstore.Hold]
	isScanComplete bool
}

// retentionEnd is when to check a grant, which may have ended by then.
type retentionEnd struct {
	time  clock.Instant
	token protocol.Token
	index lockstore.LockSlot
}

func (e retentionEnd) precedesEnd(other retentionEnd) bool {
	return cmp.Or(cmp.Compare(e.time, other.time), cmp.Compare(e.token, other.token), cmp.Compare(e.index, other.index)) < 0
}

// recordRetention schedules the end of a retained grant. Only a leader knows when it last validated a revoked token.
func (r *currentRules) recordRetention(retained locktable.Event) {
	t, index := r.table, retained.Key.Lock
	if t.Locks.Get(index).State != lockstore.StateRetained || t.getContext().Output == nil {
		return
	}
	if t.GetHold(index).ValidityMilliseconds != 0 {
		revoked := t.getRevokedGrant(index)
		revoked.notBefore = t.getValidityEnd(revoked, retained.Key.Session)
	}
	r.scheduleRetentionEnd(index)
}

// scheduleRetentionEnd follows each event that may advance the end of a retained grant. It ignores any other index.
func (r *currentRules) scheduleRetentionEnd(index lockstore.LockSlot) {
	t := r.table
	if index == 0 || t.Locks.Get(index).State != lockstore.StateRetained || t.getContext().Output == nil {
		return
	}
	if r.retentions.ends == nil {
		r.retentions.ends = btree.NewBTreeGOptions(retentionEnd.precedesEnd, btree.Options{NoLocks: true})
	}
	end := retentionEnd{r.getRetentionEnd(index), t.Locks.Get(index).Token, index}
	r.retentions.ends.Set(end)
	t.shared.clock.keepRunning(t.GetHold(index).EndAge - t.Age)
	t.scheduleScan(end.time)
}

// getRetentionEnd follows, on a leader, the minimum hold of a retained grant and every validity of its token.
func (r *currentRules) getRetentionEnd(index lockstore.LockSlot) clock.Instant {
	t, terms := r.table, r.table.GetHold(index)
	endTime := t.getTimeAtAge(terms.EndAge)
	if terms.ValidityMilliseconds == 0 {
		return endTime
	}
	// An earlier leader may have validated the token until the revocation. Guard REVOCATION_INHERITS_VALIDITY.
	revoked := t.getRevokedGrant(index)
	revoked.notBefore = t.boundValidity(revoked, t.getContext().Now, clock.FromMilliseconds(terms.ValidityMilliseconds))
	return max(endTime, revoked.notBefore)
}

// scanHolds schedules the grants that were retained before this leader's term, in budget slots.
func (r *currentRules) scanHolds(budget int) {
	t, schedule := r.table, &r.retentions
	if schedule.ends != nil && schedule.ends.Len() > 4*t.Holds.GetCount()+tickBudget {
		*schedule = retentionSchedule{} // Most of its grants have ended.
	}
	if schedule.isScanComplete {
		return
	}
	start := schedule.nextHold
	schedule.nextHold += lockstore.Slot[lockstore.Hold](budget)
	for _, terms := range t.Holds.Iterate(start, schedule.nextHold) {
		t.shared.clock.keepRunning(max(terms.EndAge, terms.ValidityEndAge) - t.Age)
		r.scheduleRetentionEnd(terms.Lock)
	}
	if schedule.isScanComplete = schedule.nextHold >= t.Holds.GetCapacity(); !schedule.isScanComplete {
		t.scheduleScan(t.getContext().Now)
	}
}

// appendRetentionCommand appends the command that ends the retained grants that are due. It repeats
// that until it is applied, because a freeze discards it.
func (r *currentRules) appendRetentionCommand(commands []*statepb.Command, budget int) []*statepb.Command {
	r.scanHolds(budget)
	t, now, ends := r.table, r.table.getContext().Now, r.retentions.ends
	if ends == nil {
		return commands
	}
	list := &statepb.GrantList{Namespace: t.Namespace.Name, TableId: t.Namespace.TableId}
	for ; ends.Len() > 0; budget-- {
		end, _ := ends.Min()
		if now < end.time || budget == 0 || len(list.Grants) == maxEndedRetentions {
			t.scheduleScan(end.time)
			break
		}
		ends.PopMin()
		if record := t.Locks.GetOrZero(end.index); record.State != lockstore.StateRetained || record.Token != end.token {
			continue
		}
		if end.time = r.getRetentionEnd(end.index); now >= end.time {
			end.time = now.Add(scanInterval)
			list.Grants = append(list.Grants, &statepb.Grant{Name: string(t.GetLockName(end.index)), Token: int64(end.token)})
		}
		ends.Set(end)
	}
	if len(list.Grants) == 0 {
		return commands
	}
	return append(commands, &statepb.Command{Kind: &statepb.Command_EndRetention{EndRetention: list}})
}

// retentionEndDelay covers the ticks that a leader takes to free a lock whose minimum hold has passed.
// The remaining times that clients see include it, so that a retry at such a time succeeds.
const retentionEndDelay = 100 * time.Millisecond

// maxEndedRetentions bounds the size of one command.
const maxEndedRetentions = 8192

func (r *currentRules) endRetentions(list *statepb.GrantList) {
	for _, grant := range list.Grants {
		r.records.EndRetention(grant.Name, protocol.Token(grant.Token))
	}
}

// appendValidityCommand appends the command that logs the end of each revoked token's validity.
// It repeats that until it is applied.
func (r *currentRules) appendValidityCommand(commands []*statepb.Command) []*statepb.Command {
	t, context := r.table, r.table.getContext()
	t.pruneRevokedGrants()
	var grants []*statepb.Grant
	for i := range t.revokedGrants {
		revoked := &t.revokedGrants[i]
		index := t.FindLock(revoked.name)
		if t.GetHold(index).ValidityEndAge != 0 {
			continue
		}
		if holder := t.Locks.Get(index).Holder; holder != 0 {
			revoked.notBefore = t.getValidityEnd(revoked, holder)
		} else {
			r.getRetentionEnd(index) // It sets revoked.notBefore.
		}
		endAge := t.getLeaderAge() + context.Drift.SubtractMargin(max(revoked.notBefore.Sub(context.Now), 0))
		grants = append(grants, &statepb.Grant{
			Name: revoked.name, Token: int64(revoked.token),
			ValidityEndAgeMs: uint64(endAge.Milliseconds()) + 2, // Both terms are rounded down.
		})
	}
	if len(grants) == 0 {
		return commands
	}
	t.scheduleScan(context.Now.Add(scanInterval))
	list := &statepb.GrantList{Namespace: t.Namespace.Name, TableId: t.Namespace.TableId, Grants: grants}
	return append(commands, &statepb.Command{Kind: &statepb.Command_SetValidityEnd{SetValidityEnd: list}})
}

func (r *currentRules) setValidityEnds(list *statepb.GrantList) {
	for _, grant := range list.Grants {
		endAge := time.Duration(grant.ValidityEndAgeMs) * time.Millisecond
		r.records.SetValidityEnd(grant.Name, protocol.Token(grant.Token), endAge)
		r.table.shared.clock.keepRunning(endAge - r.table.Age)
		r.scheduleRetentionEnd(r.records.FindGrantByToken(grant.Name, protocol.Token(grant.Token)))
	}
}
