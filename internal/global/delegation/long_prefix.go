package delegation

// A recovery waits for protocol.MaxValidity. Only a namespace with protocol.LongPrefix can have longer deadlines, and a
// restored log may know neither its maximum TTL nor that it exists. So every namespace with that prefix, also one that
// is created later, gets no empty table until protocol.MaxLongTTL has passed.
//
// The voters may be restored to a format without residual validity. Its leader then delays the whole recovery if it
// knows such a namespace, and creates none until the upgrade.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func awaitsLongHolders(namespace *meridianv1.Namespace) bool {
	return needsOwner(namespace) && protocol.HasLongPrefix(namespace.Name)
}

// recordLongPrefixValidity follows the wait of a recovery.
func (t *transition) recordLongPrefixValidity() {
	validity := protocol.MaxLongTTL - protocol.MaxValidity
	t.Directory.LongPrefixValidity = &meridianv1.ResidualValidity{Index: uint64(t.index), DurationMs: clock.ToMilliseconds(validity)}
	for _, namespace := range t.Directory.Namespaces {
		if awaitsLongHolders(namespace) {
			t.raiseResidual(namespace, validity) // Guard RESIDUAL_AT_RECOVERY.
		}
	}
}

// inheritLongPrefixValidity follows the creation of namespace. Guard RESIDUAL_AT_CREATION.
func (t *transition) inheritLongPrefixValidity(namespace *meridianv1.Namespace) {
	if protocol.HasLongPrefix(namespace.Name) {
		namespace.ResidualValidity = t.Directory.LongPrefixValidity.CloneVT()
	}
}

// mustRecoveryOutlastLongHolders reports whether the end of the recovery would give a namespace with the prefix an empty table.
func (s *State) mustRecoveryOutlastLongHolders() bool {
	return !s.HasResidualValidity() && slices.ContainsFunc(s.Directory.Namespaces, awaitsLongHolders) // Guard OLD_FORMAT_WAITS.
}

// mayLackLongNamespaces covers a recovery whose end is proposed, but not yet applied.
func (s *State) mayLackLongNamespaces() bool {
	return !s.HasResidualValidity() && (s.MayLackLongNamespaces || s.Restoring)
}

// checkLongPrefixCreation is for the leader, because a voter of release 0.6.0 would accept the entry. request may be nil.
func (s *State) checkLongPrefixCreation(request *meridianv1.CreateNamespace) *Rejection {
	if protocol.HasLongPrefix(request.GetName()) && s.mayLackLongNamespaces() { // Guard OLD_FORMAT_CREATION.
		return rejectPrecondition("after a recovery, a namespace with the prefix %q can be created only once every node is upgraded", protocol.LongPrefix)
	}
	return nil
}

// ListLongPrefixNamespaces returns the names with protocol.LongPrefix.
func (s *State) ListLongPrefixNamespaces() (names []string) {
	for _, namespace := range s.Directory.Namespaces {
		if !namespace.Deleted && protocol.HasLongPrefix(namespace.Name) {
			names = append(names, namespace.Name)
		}
	}
	return names
}
