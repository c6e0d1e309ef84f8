package supervisor

func listEarlierMembers(int) []int { return nil }

// listCommandMembers must run in the watchdog, whose descendants are exactly the command's processes.
func (g callerGroup) listCommandMembers() (ids []int) {
	// A scan can miss a process whose parent exits meanwhile, but it then has that parent, or the next has the orphan.
	for scanCount := 0; scanCount < 2 && len(ids) == 0; scanCount++ {
		for id, descendant := range scanner.listDescendants() {
			if descendant.group == g.ID {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
