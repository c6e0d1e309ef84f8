package s3fence

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cinderholt/meridian/fence"
)

// These bound the random delay after a conflict.
const initialBackoff, maxBackoff = 5 * time.Millisecond, 500 * time.Millisecond

// A write ID has 80 random bits. The manifest keeps the IDs of its last maxRecentWriteCount revisions.
const writeIDLength, maxRecentWriteCount = 16, 128

// changeFunc returns the new content.
type changeFunc func(current json.RawMessage) (json.RawMessage, error)

// replacement is one call of Advance or Update. All of its writes have one ID.
type replacement struct {
	manifest *Manifest
	claim    fence.Claim
	// change is nil for Advance, which is safe to repeat.
	change   changeFunc
	priority priorityRequest
	// pendingRevision is the revision that the last write would create, or 0 once that write can no longer have an effect.
	pendingRevision int64
}

func (m *Manifest) replaceDocument(ctx context.Context, claim fence.Claim, change changeFunc) (json.RawMessage, error) {
	r := replacement{manifest: m, claim: claim, change: change, priority: priorityRequest{WriteID: cryptorand.Text()[:writeIDLength]}}
	var priorityErr error
	for backoff := initialBackoff; ; {
		content, pause, err := r.attemptWrite(ctx)
		switch {
		case errors.Is(err, errConflict):
			r.priority.ConflictCount++
			pause, backoff = rand.N(backoff), min(2*backoff, maxBackoff)
		case err != nil:
			return nil, errors.Join(err, priorityErr)
		case pause <= 0:
			return content, nil
		}
		select {
		case <-ctx.Done():
			return nil, errors.Join(fmt.Errorf("replace manifest %s beside other writers: %w", m.object, ctx.Err()), priorityErr)
		case <-time.After(pause):
		}
		if err != nil && r.priority.ConflictCount >= starvedConflictCount {
			priorityErr = m.priority.writeRequest(ctx, r.priority)
		}
	}
}

// attemptWrite returns the new content, a positive pause if another writer has priority, or errConflict if it must be repeated.
func (r *replacement) attemptWrite(ctx context.Context) (content json.RawMessage, pause time.Duration, err error) {
	m, startTime := r.manifest, time.Now()
	otherRequest := make(chan priorityRequest, 1)
	go func() { otherRequest <- m.priority.readRequest(ctx) }()
	stored, etag, err := m.readOpenDocument(ctx)
	other := <-otherRequest
	if err != nil {
		return nil, 0, err
	}
	if isApplied, err := r.settlePendingWrite(stored); err != nil || isApplied {
		return stored.Content, 0, err
	}
	if err := stored.Marks.Raise(m.lock, r.claim); err != nil {
		return nil, 0, err
	}
	if pause := m.priority.getPause(r.priority, other, stored); pause > 0 {
		return nil, pause, nil
	}
	if r.change != nil {
		if stored.Content, err = r.change(stored.Content); err != nil {
			return nil, 0, err
		}
	}
	stored.ServedRequest = cmp.Or(other, stored.ServedRequest)
	stored.Revision++
	stored.RecentWriteIDs = append(stored.RecentWriteIDs[max(0, len(stored.RecentWriteIDs)-maxRecentWriteCount+1):], r.priority.WriteID)
	data, err := json.Marshal(stored)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: the content must be JSON: %w", fence.ErrInvalidArgument, err)
	}
	_, err = m.object.writeIf(ctx, etag, data)
	r.priority.AttemptDuration = time.Since(startTime)
	if !errors.Is(err, errConflict) || r.change == nil {
		return stored.Content, 0, err
	}

	// During the backoff, other writes could displace this one's ID.
	r.pendingRevision = stored.Revision
	if stored, _, err = m.readOpenDocument(ctx); err != nil {
		return nil, 0, err
	}
	if isApplied, err := r.settlePendingWrite(stored); err != nil || isApplied {
		return stored.Content, 0, err
	}
	return nil, 0, errConflict
}

// settlePendingWrite reports whether a write that was answered with a conflict has taken effect. It fails if stored cannot show that.
func (r *replacement) settlePendingWrite(stored document) (isApplied bool, err error) {
	switch {
	case r.pendingRevision == 0 || stored.Revision < r.pendingRevision:
		return false, nil
	case slices.Contains(stored.RecentWriteIDs, r.priority.WriteID):
		return true, nil
	case stored.Revision-r.pendingRevision >= int64(len(stored.RecentWriteIDs)):
		return false, fmt.Errorf("the update may have taken effect: manifest %s has reached revision %d, and no longer shows who wrote revision %d",
			r.manifest.object, stored.Revision, r.pendingRevision)
	}
	r.pendingRevision = 0
	return false, nil
}
