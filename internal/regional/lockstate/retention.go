package lockstate

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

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
	r.nextRetentionCheck = min(r.nextRetentionCheck, r.getRetentionEnd(index))
	t.scheduleScan(r.nextRetentionCheck)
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

// appendRetentionCommand appends the command that ends the retained grants that are due. It repeats
// that until it is applied, because a freeze discards it.
func (r *currentRules) appendRetentionCommand(commands []*statepb.Command) []*statepb.Command {
	t, now := r.table, r.table.getContext().Now
	if now < r.nextRetentionCheck {
		t.scheduleScan(r.nextRetentionCheck)
		return commands
	}
	list := &statepb.GrantList{Namespace: t.Namespace.Name, TableId: t.Namespace.TableId}
	r.nextRetentionCheck = clock.Never
	for _, terms := range t.Holds.Iterate(0, t.Holds.GetCapacity()) {
		t.shared.clock.keepRunning(max(terms.EndAge, terms.ValidityEndAge) - t.Age)
		if t.Locks.Get(terms.Lock).State != lockstore.StateRetained {
			continue
		}
		endTime := r.getRetentionEnd(terms.Lock)
		if now >= endTime {
			if endTime = now.Add(scanInterval); len(list.Grants) < maxEndedRetentions {
				list.Grants = append(
					list.Grants,
					&statepb.Grant{
						Name:  string(t.GetLockName(terms.Lock)),
						Token: int64(t.Locks.Get(terms.Lock).Token),
					},
				)
			}
		}
		r.nextRetentionCheck = min(r.nextRetentionCheck, endTime)
	}
	if t.scheduleScan(r.nextRetentionCheck); len(list.Grants) == 0 {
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
	}
}
