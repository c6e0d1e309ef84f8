package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func (t *Table) describeLock(name, region string) *meridianv1.LockState {
	return t.describeSlot(t.FindLock(name), name, region)
}

// describeSlot describes the lock whose head is at index, or a free one if index is 0.
func (t *Table) describeSlot(index lockstore.LockSlot, name, region string) *meridianv1.LockState {
	state := &meridianv1.LockState{Name: name, Region: region, Revision: int64(t.Revision)}
	if index == 0 {
		return state
	}
	if state.WaiterCount = t.Locks.Get(index).WaiterCount; t.isTentative(index) {
		state.WaiterCount++
	}
	counts := t.CountHolders(index)
	if counts.Ended+counts.Retained > 0 {
		t.describeRetention(state, index)
	}
	if counts.Live == 0 || t.rules.isHidden(index) {
		return state
	}
	_, mode := t.CountGrants(index)
	if mode == protocol.ModeExclusive {
		t.setDescribedHolder(state, index)
		return state
	}
	state.Shared, state.Permits = mode.IsShared(), mode.GetPermitCount()
	state.HolderCount, state.NewestToken = uint32(counts.Live), int64(t.Locks.Get(t.FindNewestHolder(index)).Token)
	for _, grant := range t.ListOldestHolders(index, protocol.MaxDescribedHolders) {
		if !state.Held {
			t.setDescribedHolder(state, grant)
		}
		state.Holders = append(state.Holders, t.describeHolder(grant))
	}
	return state
}

// describeRetention adds the oldest grant of the lock that is retained for a minimum hold.
func (t *Table) describeRetention(state *meridianv1.LockState, head lockstore.LockSlot) {
	if t.Holds.GetCount() == 0 {
		return
	}
	isRetained := func(index lockstore.LockSlot) bool {
		return t.GetHold(index).EndAge != 0 && t.current.records.IsRetained(index)
	}
	if index := t.FindRetainedGrant(head, isRetained); index != 0 {
		remainder := t.getTimeAtAge(t.GetHold(index).EndAge).Sub(t.getContext().Now)
		state.RetainedToken, state.RetainedMs = int64(t.Locks.Get(index).Token), clock.ToMilliseconds(max(remainder, 0)+retentionEndDelay)
	}
}

// hasVisibleHolder reports whether readers see a holder of the grant at index.
func (t *Table) hasVisibleHolder(index lockstore.LockSlot) bool {
	return t.HasLiveHolder(index) && !t.rules.isHidden(index)
}

// setDescribedHolder sets the fields of state that describe one holder.
func (t *Table) setDescribedHolder(state *meridianv1.LockState, index lockstore.LockSlot) {
	record := t.Locks.Get(index)
	holder := t.Sessions.Get(record.Holder)
	state.Held, state.Token, state.SessionId = true, int64(record.Token), holder.ID
	state.Value, state.Label = lockstore.AppendBytes(nil, t.Cells.Pages, record.Value), t.GetLabel(holder)
	state.Identity, state.HeldMs = t.GetIdentityName(holder), t.getMillisecondsSince(record.StartAge)
}

// describeHolder omits the lock's name and mode.
func (t *Table) describeHolder(index lockstore.LockSlot) *meridianv1.HolderState {
	record := t.Locks.Get(index)
	holder := t.Sessions.Get(record.Holder)
	return &meridianv1.HolderState{
		Token: int64(record.Token), SessionId: holder.ID, Label: t.GetLabel(holder), Identity: t.GetIdentityName(holder),
		HeldMs: t.getMillisecondsSince(record.StartAge), Slot: uint32(record.Slot),
	}
}

// getMillisecondsSince estimates, on a leader, the time since the table had the age start. Earlier formats have no age.
func (t *Table) getMillisecondsSince(start lockstore.ShortAge) uint64 {
	if t.current == nil {
		return 0
	}
	return uint64(t.getContext().Drift.AddMargin(start.GetTimeUntil(max(t.getLeaderAge(), t.Age))).Milliseconds())
}
