package directory

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// GetTokenRange returns the tokens that the owner of namespace may issue: those
// above floor, up to limit.
func GetTokenRange(namespace *meridianv1.Namespace) (floor, limit protocol.Token) {
	if namespace.GetTokenLimit() != 0 {
		return protocol.Token(namespace.TokenFloor), protocol.Token(namespace.TokenLimit)
	}
	floor = protocol.GetTokenFloor(protocol.NamespaceEpoch(namespace.GetEpoch()))
	return floor, floor + protocol.MaxSequence
}
