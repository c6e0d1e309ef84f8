package regional

// The streams to one secondary group share their messages, and their probes while that group is silent.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	// fullChunkListSize is the size at which a message takes no further chunk.
	fullChunkListSize = 32 << 10
	// maxBroadcastProbeCount bounds the probes to every replica of a group in one probeWindow.
	maxBroadcastProbeCount = 64
	probeWindow            = 200 * time.Millisecond
)

// chunkListKind separates the chunks that need different lanes or recipients.
type chunkListKind int

const (
	listOfChanges chunkListKind = iota
	listOfPieces
	listOfBroadcastProbes
	chunkListKindCount
)

// copyLink is what a leader knows of a secondary group.
type copyLink struct {
	group string
	// leader is the sender of the last reply, and ignoresLists is set if that had a format before lockstate.ChunkListVersion.
	leader       string
	ignoresLists bool
	// The group has answered a message that was sent at answeredSendTime.
	answeredSendTime    clock.Instant
	probeWindowStart    clock.Instant
	broadcastProbeCount int
	// unsent is empty between two calls of the state.
	unsent [chunkListKindCount]chunkList
}

type chunkList struct {
	first *peerpb.CopyChunk
	size  int
}

func (c *copyState) ensureLink(group string) *copyLink {
	index := slices.IndexFunc(c.links, func(link *copyLink) bool { return link.group == group })
	if index < 0 {
		index, c.links = len(c.links), append(c.links, &copyLink{group: group})
	}
	return c.links[index]
}

func (l *copyLink) recordReply(sender string, reply *peerpb.CopyReply, now clock.Instant) {
	sentAt := min(clock.Instant(reply.SentAt), now)
	if reply.SentAt == 0 {
		sentAt = now
	}
	l.leader, l.ignoresLists, l.answeredSendTime = sender, reply.Version < lockstate.ChunkListVersion, max(l.answeredSendTime, sentAt)
}

// copyHost implements lockstate.CopyHost. sendChunkLists must follow each call of the state that gets it.
type copyHost struct{ *Replica }

func (h copyHost) SendChunk(group string, chunk *peerpb.CopyChunk) {
	kind := listOfChanges
	if chunk.BaseIndex == 0 {
		kind = listOfPieces
	}
	h.addChunk(h.leadership.copies.ensureLink(group), kind, chunk)
}

// SendProbe sends a few probes to every replica, which finds a new leader. Any other is sent only
// once a later message has been answered, so that a stalled or a congested link gets no further load.
func (h copyHost) SendProbe(group string, probe *peerpb.CopyChunk, waitingSince clock.Instant) (isSent bool) {
	link, now := h.leadership.copies.ensureLink(group), h.context.Now
	if now.Sub(link.probeWindowStart) >= probeWindow {
		link.probeWindowStart, link.broadcastProbeCount = now, 0
	}
	switch {
	case link.broadcastProbeCount < maxBroadcastProbeCount:
		link.broadcastProbeCount++
		h.addChunk(link, listOfBroadcastProbes, probe)
	case link.answeredSendTime > waitingSince:
		h.addChunk(link, listOfChanges, probe)
	default:
		return false
	}
	return true
}

func (h copyHost) RunInBackground(work, done func()) {
	h.environment.RunInBackground(func() error { work(); return nil }, func(error) { done() })
}

// addChunk does not change chunk, which the transport may share since an earlier transmission.
func (r *Replica) addChunk(link *copyLink, kind chunkListKind, chunk *peerpb.CopyChunk) {
	list := &link.unsent[kind]
	if list.first != nil {
		list.first.FurtherChunks = append(list.first.FurtherChunks, chunk)
	} else {
		list.first = &peerpb.CopyChunk{
			Namespace: chunk.Namespace, SecondaryId: chunk.SecondaryId, BaseIndex: chunk.BaseIndex, Index: chunk.Index, Data: chunk.Data,
			Term: chunk.Term, Piece: chunk.Piece, IsLastPiece: chunk.IsLastPiece,
			SourceNode: r.environment.Node().Name, SourceGroup: r.group, SentAt: int64(r.context.Now),
		}
	}
	if list.size += chunk.SizeVT(); link.ignoresLists || list.size >= fullChunkListSize {
		r.sendChunkList(link, kind)
	}
}

func (r *Replica) sendChunkLists() {
	for _, link := range r.leadership.copies.links {
		for kind := range chunkListKindCount {
			r.sendChunkList(link, kind)
		}
	}
}

func (r *Replica) sendChunkList(link *copyLink, kind chunkListKind) {
	first := link.unsent[kind].first
	link.unsent[kind] = chunkList{}
	switch {
	case first == nil || !r.mayCopy():
	case link.leader != "" && kind != listOfBroadcastProbes:
		r.sendCopyChunk(link.leader, link.group, first)
	default:
		for _, node := range r.environment.Config().ListReplicas(link.group) {
			if r.sendCopyChunk(node, link.group, first); kind != listOfBroadcastProbes {
				return
			}
		}
	}
}
