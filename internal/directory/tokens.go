package directory

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// MaxTokenWeight bounds Namespace.token_weight.
	MaxTokenWeight = 1 << 16
	// longRangeSize lasts for 70 days at 180,000 operations per second, and busyTokenCount for 93 s.
	longRangeSize  = 1 << 40
	busyTokenCount = 1 << 24
)

// NeedsTokenRange reports whether an owner at revision should ask for a longer range. That is so once it has used a
// sixteenth, and the rest lasts while the global group is unreachable. A busy owner asks sooner while a higher weight
// can lengthen a short range.
func NeedsTokenRange(namespace *meridianv1.Namespace, revision protocol.Token) bool {
	floor, limit := GetTokenRange(namespace)
	mayGainWeight := namespace.GetTokenWeight() != 0 && namespace.TokenWeight < MaxTokenWeight
	return revision-floor > (limit-floor)/16 || mayGainWeight && limit-floor < longRangeSize && revision-floor > busyTokenCount
}

// GetTokenRange returns the tokens that the owner of namespace may issue: those
// above floor, up to limit.
func GetTokenRange(namespace *meridianv1.Namespace) (floor, limit protocol.Token) {
	if namespace.GetTokenLimit() != 0 {
		return protocol.Token(namespace.TokenFloor), protocol.Token(namespace.TokenLimit)
	}
	floor = protocol.GetTokenFloor(protocol.NamespaceEpoch(namespace.GetEpoch()))
	return floor, floor + protocol.MaxSequence
}
