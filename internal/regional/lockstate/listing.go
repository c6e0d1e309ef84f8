package lockstate

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"strconv"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// listRecords scans a slab in slot order, which needs no sorted index on the
// write path. Slots are local to a replica, so a page token names its scope.
// Table IDs and terms start again in a restore, but the global log gets a new ID.
func (t *Table) listRecords(c *call) {
	query := c.request.List
	if query.GetKind() == meridianv1.ListKind_LIST_KIND_HISTORY {
		t.listHistory(c)
		return
	}
	if query.GetKind() == meridianv1.ListKind_LIST_KIND_CONTENTION {
		t.listContention(c)
		return
	}
	if query.GetCandidateLabel() != "" {
		t.listCandidate(c, query.Prefix, query.CandidateLabel)
		return
	}
	scope := fmt.Sprintf("%d.%d.%d.%d.", c.view.LogId, t.Namespace.TableId, c.Term, query.GetKind())
	position, isInScope := strings.CutPrefix(cmp.Or(query.GetPageToken(), scope+"0"), scope)
	start, err := strconv.ParseUint(position, 10, 31)
	if !isInScope || err != nil {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"page_token %q is not from this listing at the current leader of namespace %s; start again", query.GetPageToken(), t.Namespace.Name)
		return
	}

	page, prefix := &meridianv1.ListPage{}, []byte(query.GetPrefix())
	var next uint32
	switch query.GetKind() {
	case meridianv1.ListKind_LIST_KIND_LOCKS:
		page.Locks, next = t.scanHeldLocks(c, uint32(start), query, c.Region)
	case meridianv1.ListKind_LIST_KIND_HOLDERS:
		page.Holders, next = t.scanHolders(c, uint32(start), query)
	case meridianv1.ListKind_LIST_KIND_WAITERS:
		page.Waiters, next = scanPage(c, t.rules.getVisibleWaiters(), uint32(start), query, func(_ lockstore.WaiterSlot, record *lockstore.Waiter) (*meridianv1.WaiterState, bool) {
			name, owner := t.GetLockName(record.Lock), t.Sessions.Get(record.Session)
			if owner.HasEnded || !bytes.HasPrefix(name, prefix) {
				return nil, false
			}
			return t.describeWaiter(record, string(name)), true
		})
	case meridianv1.ListKind_LIST_KIND_SESSIONS:
		page.Sessions, next = scanPage(c, t.Sessions.Pages, uint32(start), query, func(index lockstore.SessionSlot, record *lockstore.Session) (*meridianv1.SessionState, bool) {
			label := t.GetLabel(record)
			if record.HasEnded || !strings.HasPrefix(label, query.GetPrefix()) {
				return nil, false
			}
			tentativeCount := t.countTentativeGrants(index)
			return &meridianv1.SessionState{
				SessionId: record.ID, Label: label, Identity: t.GetIdentityName(record),
				TtlMs: min(record.TTLMilliseconds, clock.ToMilliseconds(directory.GetMaxTTL(c.view, t.Namespace))), RequestedTtlMs: record.TTLMilliseconds,
				ExpiresInMs: clock.ToMilliseconds(t.getExpiryTime(index, c.Drift).Sub(c.Now)),
				LockCount:   record.LockCount - tentativeCount, WaiterCount: record.WaiterCount + tentativeCount,
				Disconnected: record.IsDisconnected && record.WaiterCount > 0, Revoked: record.IsRevoked,
			}, true
		})
	}
	if next != 0 {
		page.NextPageToken = scope + strconv.Itoa(int(next))
	}
	c.response.Page = page
}

func (t *Table) scanHeldLocks(c *call, start uint32, query *meridianv1.ListQuery, region string) (states []*meridianv1.LockState, next uint32) {
	prefix := []byte(query.GetPrefix())
	return scanPage(c, t.Locks.Pages, start, query, func(index lockstore.LockSlot, record *lockstore.Lock) (*meridianv1.LockState, bool) {
		name := t.GetLockName(index)
		if record.IsAdditional() || !bytes.HasPrefix(name, prefix) {
			return nil, false
		}
		state := t.describeSlot(index, string(name), region)
		return state, state.Held
	})
}

func (t *Table) scanHolders(c *call, start uint32, query *meridianv1.ListQuery) (holders []*meridianv1.HolderState, next uint32) {
	prefix := []byte(query.GetPrefix())
	return scanPage(c, t.Locks.Pages, start, query, func(index lockstore.LockSlot, record *lockstore.Lock) (*meridianv1.HolderState, bool) {
		name := t.GetLockName(index)
		if !bytes.HasPrefix(name, prefix) || !t.hasVisibleHolder(index) {
			return nil, false
		}
		holder := t.describeHolder(index)
		holder.Name, holder.Shared, holder.Permits = string(name), record.Mode.IsShared(), record.Mode.GetPermitCount()
		return holder, true
	})
}

func (t *Table) describeWaiter(record *lockstore.Waiter, name string) *meridianv1.WaiterState {
	owner := t.Sessions.Get(record.Session)
	return &meridianv1.WaiterState{
		Name: name, SessionId: owner.ID, Label: t.GetLabel(owner), Revision: int64(record.Revision), Suspended: record.State == lockstore.StateSuspended,
		Identity: t.GetIdentityName(owner), WaitedMs: t.getMillisecondsSince(record.StartAge),
		Shared: record.Mode.IsShared(), Permits: record.Mode.GetPermitCount(),
	}
}

// maxBatchScannedRecords is more than the pages of one batch visit.
const maxBatchScannedRecords = 16 * protocol.MaxScannedRecords

// listCandidate answers with the first waiter for the lock name that a release to label would accept, if there is one.
func (t *Table) listCandidate(c *call, name, label string) {
	if c.scannedCount > maxBatchScannedRecords {
		c.reject(meridianv1.Status_STATUS_RETRY, "earlier searches in the same batch have visited %d records (limit %d)", c.scannedCount, maxBatchScannedRecords)
		return
	}
	c.response.Page = &meridianv1.ListPage{}
	if lockIndex := t.FindLock(name); lockIndex != 0 {
		record, skippedCount := t.rules.findCandidate(lockIndex, label)
		if c.scannedCount += skippedCount; record != nil {
			c.response.Page.Waiters = []*meridianv1.WaiterState{t.describeWaiter(record, name)}
		}
	}
}

type scannable[Record comparable] interface {
	Iterate(start, end lockstore.Slot[Record]) iter.Seq2[lockstore.Slot[Record], *Record]
	GetCapacity() lockstore.Slot[Record]
}

// Describing an item takes about as long as visiting slotsPerItem slots.
const slotsPerItem = 10

// scanPage returns the matching items from start, and the next slot or 0.
func scanPage[Record comparable, Item protocol.Message](
	c *call, records scannable[Record], start uint32, query *meridianv1.ListQuery, describe func(lockstore.Slot[Record], *Record) (Item, bool),
) (items []Item, next uint32) {
	maxCount := int(min(cmp.Or(query.GetPageSize(), protocol.MaxPageSize), protocol.MaxPageSize))
	size, end := 0, start+protocol.MaxScannedRecords
	defer func() {
		c.scannedCount += int(max(cmp.Or(next, uint32(records.GetCapacity())), start)-start) + slotsPerItem*len(items)
	}()
	for index, record := range records.Iterate(lockstore.Slot[Record](start), lockstore.Slot[Record](end)) {
		item, matches := describe(index, record)
		if !matches {
			continue
		}
		if len(items) == maxCount || size > protocol.MaxPageBytes {
			return items, uint32(index)
		}
		items, size = append(items, item), size+item.SizeVT()
	}
	if end >= uint32(records.GetCapacity()) {
		return items, 0
	}
	return items, end
}
