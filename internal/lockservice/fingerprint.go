package lockservice

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// computeFingerprint identifies a call that has no ID by its content. A delayed copy of
// such a call is indistinguishable from a new one, so a session may make it only once.
// Every gateway must compute the same value. Its top bit keeps it apart from counters.
func computeFingerprint(request *meridianv1.Request) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %d %q", request.Operation, request.Name, request.AdditionalNames, request.Token, request.Value))
	return binary.BigEndian.Uint64(digest[:]) | 1<<63
}
