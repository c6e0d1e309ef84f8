package lockstate

// The holder of a revoked grant can release it before the end of a validity from VALIDATE_TOKEN, as when its work
// was already stopping. The table then retains the grant in a placeholder session, which no client can renew, and which
// expires like any other once that validity has ended. Readers see no holder meanwhile. Guard REVOCATION_RETAINS_GRANT.

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

const retainedGrantVersion = 5

// retentionEvent is a grant whose placeholder has no expiry time yet.
type retentionEvent struct {
	lock         lockSlot
	formerHolder sessionSlot
}

// isPlaceholder relies on every other session having had a command before its revocation.
func (s *session) isPlaceholder() bool { return s.isRevoked && s.lastRequestID == 0 }

// isRetained requires a lock with a holder.
func (t *rules) isRetained(index lockSlot) bool {
	return t.sessions.get(t.locks.get(index).holder).isPlaceholder()
}

// releaseOwnGrant ends a grant at its holder's request. It must be followed by grantNextWaiters.
func (t *rules) releaseOwnGrant(index lockSlot) {
	if t.locks.get(index).isRevoked && *t.version >= retainedGrantVersion {
		t.retainGrant(index)
	} else {
		t.releaseLock(index)
	}
}

// retainRevokedGrants precedes the close of a session.
func (t *rules) retainRevokedGrants(sessionIndex sessionSlot) {
	if *t.version < retainedGrantVersion || t.revokedLockCount == 0 {
		return
	}
	holder := t.sessions.get(sessionIndex)
	for _, index := range slices.AppendSeq(slices.Collect(t.iterateHeldLocks(holder.urgentLocks)), t.iterateHeldLocks(holder.otherLocks)) {
		if t.locks.get(index).isRevoked {
			t.retainGrant(index)
		}
	}
}

func (t *rules) retainGrant(index lockSlot) {
	formerHolder := t.locks.get(index).holder
	holder := *t.sessions.get(formerHolder)
	placeholder := t.createSession(t.findUnusedSessionID(t.locks.get(index).token), holder.identity, string(appendBytes(nil, t.cells.pages, holder.label)))
	record := t.sessions.edit(placeholder)
	record.ttlMilliseconds, record.incarnation, record.isRevoked = holder.ttlMilliseconds, uint64(t.advanceRevision()), true
	t.replaceHolder(index, placeholder)
	t.pendingLocks = append(t.pendingLocks, index) // The command is not redundant.
	t.retentionEvents = append(t.retentionEvents, retentionEvent{index, formerHolder})
}

// findUnusedSessionID counts from the complement of token, far from the IDs of a client that numbers its sessions.
func (t *rules) findUnusedSessionID(token protocol.Token) uint64 {
	id := ^uint64(token)
	for id == 0 || t.findSession(id) != 0 {
		id++
	}
	return id
}

// startPlaceholderExpiry counts the last validation of the retained grant at index as its placeholder's last renewal.
func (t *Table) startPlaceholderExpiry(index lockSlot, formerHolder sessionSlot, context *Context) {
	record, name := t.locks.get(index), string(t.getLockName(index))
	revoked := t.revokedGrants[slices.IndexFunc(t.revokedGrants, func(r revokedGrant) bool { return r.token == record.token && r.name == name })]
	validatedAt := t.getValidityEnd(revoked, formerHolder, context.Drift).Add(-context.Drift.Stretch(t.getTTL(formerHolder)))
	t.resetLiveness(record.holder, context.Now)
	known := &t.liveness[record.holder]
	known.renewedAt, known.validatedAt = validatedAt, validatedAt
	known.recordedAt = min(revoked.appliedAt, context.Now) // A follower sees no validations.
}

// MayMoveTo is false if a group with that format version would report a retained grant as held.
func (t *Table) MayMoveTo(version uint32) bool {
	return version >= retainedGrantVersion || !slices.ContainsFunc(t.revokedGrants, func(revoked revokedGrant) bool {
		index := t.findHeldLock(revoked.name, revoked.token)
		return index != 0 && t.isRetained(index)
	})
}
