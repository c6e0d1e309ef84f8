package lockstore

// A secondary copies the remote sessions of a table, with their grants and waiters. So each change to one of those
// records is reported, while its lock and its session still exist.

import (
	"github.com/cinderholt/meridian/internal/protocol"
)

// RemoteObserver learns of each change to a record that a secondary copies. It must not retain its arguments.
type RemoteObserver interface {
	// RecordLockChange is for a change that the answer to any session's request for the lock may show.
	RecordLockChange(name []byte)
	// RecordGrantChange accompanies RecordLockChange for an additional grant, which is copied by itself.
	RecordGrantChange(name []byte, token protocol.Token)
	// RecordWaiterChange is also a change of the lock, which only the waiter's session can rely on.
	RecordWaiterChange(name []byte, sessionID, acquireID uint64)
	RecordSessionChange(record *Session)
	RecordSetChange(name string)
}

// IsRemote reports whether a gateway outside the owner's region has created the session.
func (t *Store) IsRemote(index SessionSlot) bool {
	return t.Sessions.Get(index).Region.IsRemoteFrom(t.Region)
}

// ReportSessionChange accompanies each change to a session that a client can rely on.
func (t *Store) ReportSessionChange(index SessionSlot) {
	if t.Observer != nil && t.IsRemote(index) {
		t.Observer.RecordSessionChange(t.Sessions.Get(index))
	}
}

// reportWaiterChange accompanies each change to a waiter, or to its position.
func (t *Store) reportWaiterChange(key WaiterKey) {
	if t.Observer != nil && t.IsRemote(key.Session) {
		t.Observer.RecordWaiterChange(t.GetLockName(key.Lock), t.Sessions.Get(key.Session).ID, key.AcquireID)
	}
}

// reportGrantChange accompanies the start or the end of a grant of the session, and each other change to it.
func (t *Store) reportGrantChange(index LockSlot, session SessionSlot) {
	if t.Observer != nil && t.IsRemote(session) {
		t.reportRecordChange(index)
	}
}

func (t *Store) reportRecordChange(index LockSlot) {
	name := t.GetLockName(index)
	t.Observer.RecordLockChange(name)
	if record := t.Locks.Get(index); record.IsAdditional() {
		t.Observer.RecordGrantChange(name, record.Token) // Guard COPY_EACH_GRANT.
	}
}

// reportHoldChange is reportGrantChange for a grant that may be retained.
func (t *Store) reportHoldChange(index LockSlot) {
	if t.Observer != nil && getGrantRegion(t.Sessions.Pages, t.Holds.Pages, t.Locks.Get(index)).IsRemoteFrom(t.Region) {
		t.ReportLockChange(index)
	}
}

// ReportLockChange accompanies a change that the copy of the lock needs, whichever session makes it.
func (t *Store) ReportLockChange(index LockSlot) {
	if t.Observer != nil {
		t.reportRecordChange(index)
	}
}

// getGrantRegion returns the region of the lock's holder, or of the last holder of a retained grant, or else 0.
func getGrantRegion(sessions Pages[Session], holds Pages[Hold], record *Lock) protocol.RegionID {
	if record.Holder != 0 {
		return sessions.Get(record.Holder).Region
	}
	return holds.GetOrZero(record.Hold).Region
}
