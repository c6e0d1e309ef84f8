package legacytable

// The holder of a revoked grant can release it before the end of a validity from VALIDATE_TOKEN, as when its work
// was already stopping. The table then retains the grant in a placeholder session, which no client can renew, and which
// expires like any other once that validity has ended. Readers see no holder meanwhile. Guard REVOCATION_RETAINS_GRANT.

import (
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// RetainedGrantVersion is the first format version that retains grants.
const RetainedGrantVersion = 5

// isPlaceholder relies on every other session having had a command before its revocation.
func isPlaceholder(s *lockstore.Session) bool { return s.IsRevoked && s.LastRequestID == 0 }

// IsRetained requires a lock with a holder.
func (t *Table) IsRetained(index lockstore.LockSlot) bool {
	return isPlaceholder(t.Sessions.Get(t.Locks.Get(index).Holder))
}

// releaseOwnGrant ends a grant at its holder's request. It must be followed by grantNextWaiters.
func (t *Table) releaseOwnGrant(index lockstore.LockSlot) {
	if t.Locks.Get(index).State == lockstore.StateRevoked && *t.version >= RetainedGrantVersion {
		t.retainGrant(index)
	} else {
		t.releaseLock(index)
	}
}

// retainRevokedGrants precedes the close of a session.
func (t *Table) retainRevokedGrants(sessionIndex lockstore.SessionSlot) {
	if *t.version < RetainedGrantVersion || t.RevokedLockCount == 0 {
		return
	}
	for _, index := range t.ListHeldLocks(sessionIndex) {
		if t.Locks.Get(index).State == lockstore.StateRevoked {
			t.retainGrant(index)
		}
	}
}

func (t *Table) retainGrant(index lockstore.LockSlot) {
	formerHolder := t.Locks.Get(index).Holder
	holder := *t.Sessions.Get(formerHolder)
	placeholder := t.CreateSession(t.findUnusedSessionID(t.Locks.Get(index).Token), holder.Identity, string(lockstore.AppendBytes(nil, t.Cells.Pages, holder.Label)))
	record := t.Sessions.Edit(placeholder)
	record.TTLMilliseconds, record.Incarnation, record.IsRevoked = holder.TTLMilliseconds, uint64(t.AdvanceRevision()), true
	t.ReplaceHolder(index, placeholder)
	t.pendingLocks = append(t.pendingLocks, index) // The command is not redundant.
	t.host.StartPlaceholderExpiry(index, formerHolder)
}

// findUnusedSessionID counts from the complement of token, far from the IDs of a client that numbers its sessions.
func (t *Table) findUnusedSessionID(token protocol.Token) uint64 {
	id := ^uint64(token)
	for id == 0 || t.FindSession(id) != 0 {
		id++
	}
	return id
}
