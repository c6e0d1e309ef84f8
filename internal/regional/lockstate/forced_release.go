package lockstate

// A client, an adapter or a gateway may send a FORCE_RELEASE again after it has taken effect. So each one leaves a
// tombstone, which travels with the table, and by which a repetition gets the same outcome.

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// forcedReleaseTombstoneVersion is the first version in which a FORCE_RELEASE leaves a tombstone.
const forcedReleaseTombstoneVersion = 7

// getForcedReleaseKey identifies the call of c, and whether it has revoked a holder or ended a minimum hold.
func getForcedReleaseKey(c *call, hadHolder bool) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // Close tokens and close request IDs must not cancel out.
	// Every client process may use the same request IDs. Guard FORCED_RELEASE_BY_CONNECTION.
	callID := cmp.Or(c.request.AcquireId, lockstore.GetTombstoneKey(uint64(c.route.Connection), c.request.Id))
	key := lockstore.GetTombstoneKey(uint64(c.request.Token)*multiplier^callID, uint64(lockstore.ChecksumName(c.request.Name)))
	if hadHolder {
		return ^key
	}
	return key
}

// answerRepeatedRelease reports whether an earlier transmission has taken effect, and the grant has no holder any more.
// Guard FORCED_RELEASE_ONCE.
func (t *Table) answerRepeatedRelease(c *call) bool {
	if c.version < forcedReleaseTombstoneVersion || t.FindHeldLock(c.request.Name, c.getToken()) != 0 {
		return false
	}
	state := &meridianv1.LockState{Name: c.request.Name, Region: c.Region} // It has no Revision, because the lock may have another holder.
	switch {
	case t.Tombstones.ContainsKey(getForcedReleaseKey(c, true)):
		state.Token = c.request.Token
	case t.Tombstones.ContainsKey(getForcedReleaseKey(c, false)):
		state.RetainedToken = c.request.Token
	default:
		return false
	}
	c.response.State = state
	return true
}

func (t *Table) applyForcedRelease(c *call) {
	if index := t.FindHeldLock(c.request.Name, c.getToken()); index != 0 && t.mayBeRenewedBySource(t.Locks.Get(index).Holder) {
		c.reject(meridianv1.Status_STATUS_RETRY, "group %s has not confirmed the move of namespace %s, and may still renew the holder",
			t.Namespace.ResidualValidity.SourceGroup, c.request.Namespace)
		return
	}
	if t.answerRepeatedRelease(c) {
		return
	}
	t.recordRevocation(c)
	before, index := t.describeLock(c.request.Name, c.Region), t.FindHeldLock(c.request.Name, c.getToken())
	if index != 0 && before.Held {
		t.setDescribedHolder(before, index)
	} else if index == 0 && (before.Held || before.RetainedToken != c.request.Token) { // The lock has other grants than the retained one.
		before = &meridianv1.LockState{Name: before.Name, Region: before.Region, Revision: before.Revision, RetainedToken: c.request.Token}
	}
	if !t.rules.forceRelease(c) {
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	if key := getForcedReleaseKey(c, before.Held); c.version >= forcedReleaseTombstoneVersion && !t.Tombstones.ContainsKey(key) {
		if t.AppendTombstone(key, c.identity); t.tracker != nil {
			t.tracker.listChange(&latestChange{kind: changeOfTombstones, id: key})
		}
	}
	if c.response.State = before; before.Held {
		t.delayForcedRelease(c)
	}
}
