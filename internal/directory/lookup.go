// Package directory reads the global group's directory and keeps a node's copy
// of it current.
//
// A directory is immutable and shared between goroutines. Callers must not
// modify the results of the lookups, all of which accept nil arguments.
package directory

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// SearchNamespace returns the index in directory.Namespaces at which name is,
// deleted or not, or at which it would be inserted.
func SearchNamespace(directory *meridianv1.Directory, name string) (index int, found bool) {
	return slices.BinarySearchFunc(directory.GetNamespaces(), name, func(namespace *meridianv1.Namespace, name string) int {
		return strings.Compare(namespace.GetName(), name)
	})
}

// FindNamespace returns the namespace called name, or nil if it is absent or deleted.
func FindNamespace(directory *meridianv1.Directory, name string) *meridianv1.Namespace {
	index, found := SearchNamespace(directory, name)
	if !found || directory.Namespaces[index].GetDeleted() {
		return nil
	}
	return directory.Namespaces[index]
}

// FindGroup returns the group called name, or nil.
func FindGroup(directory *meridianv1.Directory, name string) *meridianv1.Group {
	return findFirst(directory.GetGroups(), func(group *meridianv1.Group) bool { return group.GetName() == name })
}

// FindLease returns the lease of group for policy, or nil.
func FindLease(group *meridianv1.Group, policy meridianv1.Policy) *meridianv1.Lease {
	return findFirst(group.GetLeases(), func(lease *meridianv1.Lease) bool { return lease.GetPolicy() == policy })
}

// FindVoter returns the voter on node, or nil.
func FindVoter(directory *meridianv1.Directory, node string) *meridianv1.Voter {
	return findFirst(directory.GetVoters(), func(voter *meridianv1.Voter) bool { return voter.GetNode() == node })
}

func findFirst[T any](items []*T, matches func(*T) bool) *T {
	if index := slices.IndexFunc(items, matches); index >= 0 {
		return items[index]
	}
	return nil
}
