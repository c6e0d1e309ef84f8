package protocol

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// DirectoryPosition is a position in a global log. It dates an Attach: a table that a takeover has created has no
// record of the sessions that were closed before it, so it rejects each attach from before its creation.
// The zero value is that of a gateway of release 0.6.0, which would reject the fields.
type DirectoryPosition struct{ LogID, Index uint64 }

// GetDirectoryPosition returns the position in response, which is zero if it has none.
func GetDirectoryPosition(response *meridianv1.Response) DirectoryPosition {
	return DirectoryPosition{LogID: response.GetDirectoryLogId(), Index: response.GetDirectoryIndex()}
}

// CopyTo dates attach. Only the originator of a request may do so, and only while it wants the session to exist.
func (p DirectoryPosition) CopyTo(attach *meridianv1.Attach) {
	attach.DirectoryLogId, attach.DirectoryIndex = p.LogID, p.Index
}
