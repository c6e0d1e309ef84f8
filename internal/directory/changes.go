package directory

// Consecutive directories share the entries of unchanged namespaces, so comparing two
// of them reads one pointer for each such entry, and never the entry itself.

import (
	"iter"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Change is the difference in one name. Before or After is nil if that directory does not list it.
type Change struct{ Before, After *meridianv1.Namespace }

// Name returns the name of the namespace.
func (c Change) Name() string {
	if c.After != nil {
		return c.After.Name
	}
	return c.Before.Name
}

// IterateChanges yields the differences between two sorted lists, in the order of names.
func IterateChanges(before, after []*meridianv1.Namespace) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for i, j := 0, 0; i < len(before) || j < len(after); {
			for i < len(before) && j < len(after) && before[i] == after[j] {
				i, j = i+1, j+1
			}
			var change Change
			switch {
			case i == len(before) && j == len(after):
				return
			case j == len(after) || i < len(before) && before[i].Name < after[j].Name:
				change, i = Change{Before: before[i]}, i+1
			case i == len(before) || after[j].Name < before[i].Name:
				change, j = Change{After: after[j]}, j+1
			default:
				change, i, j = Change{before[i], after[j]}, i+1, j+1
			}
			if !change.Before.EqualVT(change.After) && !yield(change) {
				return
			}
		}
	}
}

// MergeSorted returns a copy of items, in which changed replaces or adds elements, and that lacks
// removedNames. All three are sorted by name. It calls getName O(log n) times for each change.
func MergeSorted[T any](items, changed []T, removedNames []string, getName func(T) string) []T {
	merged := make([]T, 0, len(items)+len(changed))
	copyUpTo := func(name string) {
		end := 1 // An exponential search spares dense changes the cache misses of a search in all items.
		for end < len(items) && getName(items[end-1]) < name {
			end *= 2
		}
		index, isListed := slices.BinarySearchFunc(items[:min(end, len(items))], name, func(item T, name string) int { return strings.Compare(getName(item), name) })
		if merged, items = append(merged, items[:index]...), items[index:]; isListed {
			items = items[1:]
		}
	}
	for len(changed)+len(removedNames) > 0 {
		if len(changed) == 0 || len(removedNames) > 0 && removedNames[0] < getName(changed[0]) {
			copyUpTo(removedNames[0])
			removedNames = removedNames[1:]
		} else {
			copyUpTo(getName(changed[0]))
			merged, changed = append(merged, changed[0]), changed[1:]
		}
	}
	return append(merged, items...)
}

// ReplaceNamespaces returns a shallow copy of directory that lists namespaces.
func ReplaceNamespaces(directory *meridianv1.Directory, namespaces []*meridianv1.Namespace) *meridianv1.Directory {
	copied := protocol.CopyShallow(directory)
	copied.Namespaces = namespaces
	return copied
}
