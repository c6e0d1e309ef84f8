package replication

// Heartbeats can carry data that is not logged. A busy leader sends many heartbeats before the first is answered, so
// only one of them has the data, and the others name it. A follower that lacks the named data confirms no read
// (Guard ATTACHMENT_RECEIVED), and asks for another copy.

import "github.com/cinderholt/meridian/internal/protocol/peerpb"

// Attachments passes data from a leader to its followers outside the log. If ListAttachments returns
// an element from a call of Member.ReadIndex until its confirmation, each follower that confirmed has received it.
type Attachments interface {
	// ListAttachments is called for each heartbeat. The result must not be modified later, and no other list of the
	// term may have its id. With an id of 0, for followers that know none, every heartbeat carries the list.
	ListAttachments() (id uint64, attachments [][]byte)
	// ReceiveAttachments precedes the response to a heartbeat.
	ReceiveAttachments(attachments [][]byte)
}

// attachmentKey identifies a list. The zero value is none.
type attachmentKey struct{ term, id uint64 }

// attachmentState is for one peer.
type attachmentState struct {
	sent, received attachmentKey
	// missingID is to be reported in the next response to a heartbeat.
	missingID uint64
}

func (m *Member) addAttachments(destination *attachmentState, heartbeat *peerpb.RaftMessage) {
	if m.options.Attachments == nil {
		return
	}
	id, attachments := m.options.Attachments.ListAttachments()
	if len(attachments) == 0 {
		return
	}
	heartbeat.AttachmentId = id
	if key := (attachmentKey{heartbeat.Term, id}); id == 0 || key != destination.sent {
		heartbeat.Attachments, destination.sent = attachments, key
	}
}

func (s *attachmentState) reportMissingList(response *peerpb.RaftMessage) {
	response.MissingAttachmentId, s.missingID = s.missingID, 0
}

// receiveAttachments returns the message for the library.
func (m *Member) receiveAttachments(sender *attachmentState, message *peerpb.RaftMessage) *peerpb.RaftMessage {
	if message.MissingAttachmentId != 0 && message.MissingAttachmentId == sender.sent.id {
		sender.sent = attachmentKey{}
	}
	switch key := (attachmentKey{message.Term, message.AttachmentId}); {
	case m.options.Attachments == nil || key.id != 0 && key == sender.received:
	case len(message.Attachments) > 0:
		m.options.Attachments.ReceiveAttachments(message.Attachments)
		sender.received, sender.missingID = key, 0
	case key.id != 0:
		message, sender.missingID = message.CloneVT(), key.id
		message.Context = nil // Guard ATTACHMENT_RECEIVED
	}
	return message
}
