package lockstate

import (
	"cmp"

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
	revoked, context := t.getRevokedGrant(index), t.getContext()
	validity := context.Drift.Stretch(clock.FromMilliseconds(terms.ValidityMilliseconds))
	revoked.notBefore = cmp.Or(revoked.notBefore, min(revoked.appliedAt, context.Now).Add(validity))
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
		t.shared.clock.keepRunning(terms.EndAge - t.Age)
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

// maxEndedRetentions bounds the size of one command.
const maxEndedRetentions = 8192

func (r *currentRules) endRetentions(list *statepb.GrantList) {
	for _, grant := range list.Grants {
		r.records.EndRetention(grant.Name, protocol.Token(grant.Token))
	}
}
