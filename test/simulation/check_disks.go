package simulation

import (
	"math/rand/v2"
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// lowestSource makes vfs.Memory.Crash drop every unsynced change.
type lowestSource struct{}

func (lowestSource) Uint64() uint64 { return 1 }

// readDurableState returns what n would recover for g after a power loss now.
// It is zero if the store is corrupt.
func (s *simulation) readDurableState(n *node, g *group) storage.Recovered {
	disk := n.disk.Clone()
	disk.Crash(rand.New(lowestSource{}))
	_, recovered, err := storage.Open(storage.Options{
		FS: disk, Directory: g.storeDirectory, SegmentSize: s.tuning.SegmentSize,
		Identity: storage.Identity{Cluster: s.config.Cluster, Group: g.name, Node: n.Name},
	})
	if err != nil {
		s.tracef("the disk of %s is unreadable: %v", n, err)
	}
	return recovered
}

func containsPosition(recovered storage.Recovered, position raftlog.Position) bool {
	return recovered.Snapshot.Index >= position.Index || slices.ContainsFunc(recovered.Entries, func(entry *peerpb.RaftEntry) bool {
		return raftlog.NewPosition(entry.Term, entry.Index) == position
	})
}

// checkMajorityIsDurable reads the disks in the instant in which leader, or a gateway for it, has
// answered the entry at position. A disk that a fault has damaged counts as having the entry.
func (s *simulation) checkMajorityIsDurable(leader *role, position raftlog.Position) {
	s.countEvent("durability checks")
	var voterCount, durableCount int
	for _, member := range leader.member.Membership().Members {
		if n := s.resolveNode(leader.node, member.Node); !member.Learner {
			voterCount++
			if n.unrepairedCounts[leader.group.slot] > 0 || containsPosition(s.readDurableState(n, leader.group), position) {
				durableCount++
			}
		}
	}
	if durableCount <= voterCount/2 {
		s.failCheck(checkDurability, "%s answered entry %+v, which is durable on %d of %d voters", leader, position, durableCount, voterCount)
	}
}
