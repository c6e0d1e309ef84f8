package locktable

// After its ownership release, the source of a move renews sessions until it learns the outcome. A native client
// that closes its session at the destination has given it up. But of several callers with one handle, one could close
// the session while the source still renews it for another. So the destination does not close a session with a handle
// while the directory names the source. If a move does not record its source, that renews such a session only for
// TransferPeriod, and the destination does not close it for that long (spec/closes.pml).

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// TransferPeriod covers a global commit, the delivery of its directory and a renewal
// at the next owner, with one latency spike.
const TransferPeriod = 3 * time.Second

var rejectionInherited = &lockstore.Rejection{
	Status:  meridianv1.Status_STATUS_RETRY,
	Message: "the namespace has just moved, and its previous owner may still renew the session",
}

// NeedsRenewalInTransfer reports whether a session has a handle, and a TTL that is too short to wait for
// the outcome of a move. Any other session with a handle waits, and so can be closed without a delay.
func NeedsRenewalInTransfer(record *lockstore.Session) bool {
	return record.HasHandle && clock.FromMilliseconds(record.TTLMilliseconds) < TransferPeriod
}

// Inherit follows the move that has delivered the table.
func (t *Table) Inherit() {
	t.InheritedRevision, t.InheritedUntilAge = t.Revision, t.Age+TransferPeriod
}

// mayBeRenewedElsewhere reports whether the previous owner may still renew the session. Guard CLOSE_WAITS.
func (t *Table) mayBeRenewedElsewhere(record *lockstore.Session) bool {
	return record.HasHandle && t.MayBeRenewedBySource(record) ||
		t.Age < t.InheritedUntilAge && record.Incarnation <= uint64(t.InheritedRevision) && NeedsRenewalInTransfer(record)
}

// MayBeRenewedBySource reports whether the directory names a previous owner that has the session, and may renew it.
func (t *Table) MayBeRenewedBySource(record *lockstore.Session) bool {
	return directory.AwaitsSource(t.Namespace) && record.Incarnation <= uint64(t.InheritedRevision) && !record.IsRevoked
}
