package multiplexer

// The gateway skips a watch's states only while the agent's connection is behind, and the agent always reads it.
// So the agent skips them for a slow client, whose renewals would otherwise wait behind every state.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// From backlogStartSize bytes of unread output, further items enter the backlog.
	backlogStartSize = 16 << 10
	// backlogItemOverhead is the memory of an item's slice header and allocation.
	backlogItemOverhead = 32
)

// outputBacklog has the items that follow Stream.output. A state takes the position of the one that
// it replaces, so the answer to a PING still follows every state that the gateway had sent before it.
type outputBacklog struct {
	items [][]byte
	// size includes backlogItemOverhead.
	size int
	// states has the last item of each request ID, if that is a state.
	states map[uint64]unreadState
}

type unreadState struct {
	index    int
	revision int64
}

func (b *outputBacklog) addItem(item []byte) {
	var response meridianv1.Response
	message, _, err := protocol.CutItem(item)
	isState := err == nil && response.UnmarshalVTUnsafe(message) == nil && response.Status == meridianv1.Status_STATUS_OK && response.State != nil
	previous, isUnread := b.states[response.Id]
	switch {
	case !isState:
		delete(b.states, response.Id)
	case isUnread && previous.revision <= response.State.Revision: // The client would discard a lower revision.
		b.size += len(item) - len(b.items[previous.index])
		b.items[previous.index], b.states[response.Id] = append(b.items[previous.index][:0], item...), unreadState{previous.index, response.State.Revision}
		return
	case b.states == nil:
		b.states = map[uint64]unreadState{}
		fallthrough
	default:
		b.states[response.Id] = unreadState{len(b.items), response.State.Revision}
	}
	b.items, b.size = append(b.items, slices.Clone(item)), b.size+len(item)+backlogItemOverhead
}

// moveTo appends the items to output, and empties the backlog.
func (b *outputBacklog) moveTo(output []byte) []byte {
	for _, item := range b.items {
		output = append(output, item...)
	}
	*b = outputBacklog{}
	return output
}

// getUnreadSize returns the size of the output that the driver has not taken.
func (s *Stream) getUnreadSize() int { return len(s.output) + s.backlog.size }
