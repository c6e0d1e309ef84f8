package supervisor

// A process inherits children across exec, as from a shell's "> >(tee log)". They are not the command's,
// so they and their descendants survive it. Their orphans cannot be told from the command's, and do not.

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// listInheritedChildren returns the IDs of this process's children, which stay theirs until it reaps them.
func listInheritedChildren() (ids []int) {
	if !reapChildren() {
		return nil
	}
	for id, descendant := range new(descendantScanner).listDescendants() {
		if descendant.parent == os.Getpid() {
			ids = append(ids, id)
		}
	}
	return ids
}

// killDescendantsExcept kills each descendant that is not in the tree of one of inheritedChildren,
// and reports whether there was any.
func killDescendantsExcept(inheritedChildren []int) (hasKilled bool) {
	// A scan can miss a process whose parent exits meanwhile, but it then has that parent, or the next has the orphan.
	for range 2 {
		descendants := new(descendantScanner).listDescendants()
		for id := range descendants {
			child := id
			for descendants[child].parent != os.Getpid() {
				child = descendants[child].parent
			}
			if !slices.Contains(inheritedChildren, child) {
				_ = unix.Kill(id, unix.SIGKILL) // The caller waits for a process that it may not signal.
				hasKilled = true
			}
		}
	}
	return hasKilled
}
