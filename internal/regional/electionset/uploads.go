package electionset

// A new leader knows no list of elections, and all members poll it at once. A list can have 1 MiB, and
// members that were all asked would all send it, unless the first copy arrived within their random
// delay. A slow leader would then spend its time on copies (journal/bugs/election-list-uploads.md).

import (
	"errors"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// UploadRetryDelay is the time between the polls of a member that gets ErrAwaitingUpload.
	UploadRetryDelay = busyInterval
	// uploadTimeout is how long a pending upload is remembered after askedAt.
	uploadTimeout = 10 * time.Second
	// Beyond maxPendingUploads lists, or maxUploaders members for one list, every member is asked.
	maxPendingUploads = 1024
	maxUploaders      = 64
)

// ErrAwaitingUpload means that another member was asked for the same list, so the poll must be repeated.
var ErrAwaitingUpload = errors.New("another member is sending the same list of elections")

// uploadKey has the identity, so that no member waits for another identity's. Nor does a member in
// the owner's region wait for a remote one, whose upload takes three round trips.
type uploadKey struct {
	setKey
	identity protocol.IdentityID
	digest   string
	isRemote bool
}

// pendingUpload is a list that the planner has asked for.
type pendingUpload struct {
	// memberIDs has the members that were asked. They stay, because a member sends its list only once it is asked again.
	memberIDs []uint64
	// askedAt is when the last of them was first asked.
	askedAt clock.Instant
	// isRejected says that the list has exceeded a limit. Each member learns that only from its own upload.
	isRejected bool
}

type pendingUploads map[uploadKey]*pendingUpload

func newUploadKey(s *set, sender Sender, poll *meridianv1.ElectionSetPoll) uploadKey {
	return uploadKey{s.key, sender.Identity, string(poll.ElectionsDigest), sender.IsRemote}
}

// admitUploader reports whether memberID is asked for the list. One more member is, per responseTimeout.
func (u *pendingUploads) admitUploader(key uploadKey, memberID uint64, now clock.Instant) bool {
	switch pending := (*u)[key]; {
	case pending == nil && len(*u) < maxPendingUploads:
		if *u == nil {
			*u = pendingUploads{}
		}
		(*u)[key] = &pendingUpload{memberIDs: []uint64{memberID}, askedAt: now}
	case pending == nil || pending.isRejected || len(pending.memberIDs) == maxUploaders:
	case slices.Contains(pending.memberIDs, memberID):
	case now.Sub(pending.askedAt) < responseTimeout:
		return false
	default:
		pending.memberIDs, pending.askedAt = append(pending.memberIDs, memberID), now
	}
	return true
}

// finishUpload follows the registration of a member, or its failure.
func (u pendingUploads) finishUpload(key uploadKey, isRejected bool) {
	if pending := u[key]; pending != nil && isRejected {
		pending.isRejected = true
	} else {
		delete(u, key)
	}
}

func (u pendingUploads) expireUploads(now clock.Instant) {
	maps.DeleteFunc(u, func(_ uploadKey, pending *pendingUpload) bool {
		return now.Sub(pending.askedAt) > uploadTimeout
	})
}
