package quorum

// A group that is initialized again, or removed and added again, may reuse the names
// of a predecessor that still runs behind a network split and renews leases there. The
// successor's replicas are therefore different acceptors, which need a change of terms.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// NamesPredecessor reports whether any of terms has an acceptor of an earlier group
// with the name of group, which may be nil.
func NamesPredecessor(group *meridianv1.Group, terms ...*meridianv1.LeaseTerms) bool {
	isPredecessor := func(acceptor *meridianv1.Acceptor) bool {
		return acceptor.Group == group.Name && acceptor.GroupStartIndex != group.StartIndex
	}
	return group != nil && slices.ContainsFunc(terms, func(terms *meridianv1.LeaseTerms) bool {
		return slices.ContainsFunc(terms.GetRegions(), func(set *meridianv1.AcceptorSet) bool { return slices.ContainsFunc(set.Acceptors, isPredecessor) })
	})
}

// CanReplicaConfirm reports whether the replica of group on node can ever count in a
// proof that lease has expired. group is nil if it was removed. A removed or replaced
// replica applies no more directories, so only an attestation can stand for it.
func CanReplicaConfirm(lease *meridianv1.Lease, group *meridianv1.Group, node string) bool {
	return group.GetDestroyed() || slices.Contains(group.GetMembers().GetNodes(), node) && !NamesPredecessor(group, lease.Terms, lease.PreviousTerms)
}

// ListAcceptorsInUse returns, with repetitions, the acceptors in the current terms of the unrevoked leases that have namespaces.
// It adds each voter that is a whole set of their previous terms, because a takeover may need its confirmation.
func ListAcceptorsInUse(current *meridianv1.Directory) (acceptors []AcceptorID) {
	for _, group := range current.GetGroups() {
		for _, lease := range group.Leases {
			if !lease.Revoked && slices.ContainsFunc(current.Namespaces, func(namespace *meridianv1.Namespace) bool {
				return namespace.Group == group.Name && namespace.Policy == lease.Policy
			}) {
				acceptors = append(acceptors, ListAcceptors(lease.Terms)...)
				for _, voter := range lease.PreviousTerms.GetVoters() {
					acceptors = append(acceptors, AcceptorID{Node: voter})
				}
			}
		}
	}
	return acceptors
}
