package simulation

import "time"

func init() {
	LongDirected = append(LongDirected, Scenario{"fast-leader-killed-during-stall", runFastLeaderKilledDuringStall})
}

// runFastLeaderKilledDuringStall stalls all links of a fast namespace's owner, and kills its leader during that stall or close to it.
//
// Expected: the local holders keep their locks.
func runFastLeaderKilledDuringStall(s *simulation) {
	const stallDuration, margin = 2 * time.Second, 500 * time.Millisecond
	s.startFastScript("fast", true)
	held := s.holdLocks("a", fastScriptTTL)
	s.runFor(s.random.drawDuration(0, time.Second))
	s.scheduleAfter(margin, func() { s.stallRegion("a") })
	s.runFor(s.random.drawDuration(0, stallDuration+2*margin))
	s.groups[0].findLeader().node.kill(s.now + 2*stallDuration)
	s.finishWithHolders(held)
}
