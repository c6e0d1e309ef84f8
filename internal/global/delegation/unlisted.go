package delegation

// The log records the running nodes that a leader's configuration file omitted during a recovery.
// A later leader may not be reachable by them, or may have started with a file that lists them.

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// unlistedNodeVersion is the first format version that has State.UnlistedNodes.
const unlistedNodeVersion = 4

// CanRecordUnlistedNodes reports whether the log's format version has State.UnlistedNodes.
func (s *State) CanRecordUnlistedNodes() bool { return s.GetVersion() >= unlistedNodeVersion }

// CheckUnlistedNode rejects a record of node that is repeated, or outside a recovery.
func (s *State) CheckUnlistedNode(node *peerpb.UnlistedNode) *Rejection {
	switch {
	case !s.CanRecordUnlistedNodes():
		return rejectPrecondition("format version %d records no unlisted nodes", s.Version)
	case s.Directory.Recovery == nil:
		return rejectPrecondition("no recovery is in progress")
	case slices.ContainsFunc(s.UnlistedNodes, func(record *UnlistedNodeRecord) bool { return !record.Covered && record.Node.EqualVT(node) }):
		return rejectPrecondition("node %q is already recorded as unlisted", node.GetNode())
	}
	return nil
}

func (t *transition) recordUnlistedNode(node *peerpb.UnlistedNode) *Rejection {
	if rejection := t.CheckUnlistedNode(node); rejection != nil {
		return rejection
	}
	t.UnlistedNodes = slices.DeleteFunc(t.UnlistedNodes, func(record *UnlistedNodeRecord) bool { return record.Node.EqualVT(node) })
	t.UnlistedNodes = append(t.UnlistedNodes, &UnlistedNodeRecord{Node: node})
	return nil
}

func (t *transition) updateUnlistedNodeCoverage(command *StartTermCommand) {
	for _, record := range t.UnlistedNodes {
		record.Covered = (record.Covered || command.Unproven) && slices.ContainsFunc(command.ListedNodes, record.Node.EqualVT)
	}
}
