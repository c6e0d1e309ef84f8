# One late poll stopped a leaving leader before its successor had prepared

An independent model-run test of the core shut a leader down while the only other candidate prepared for 12 s, and cut that candidate off
for 1 s. The election had no working leader for 9 s.

A late member is unavailable, and the planner took "no available candidate" for "no candidate". It now orders no handover without a successor
for 30 s after it saw a late member that lists the election. The time is kept with the list, because the planner forgets a member after 2 s.
It is lost then if no other member has the same list.

The cost is that the last instance's shutdown waits for its successor timeout if another instance was late or froze shortly before. It works meanwhile.

Test: `TestLeavingLeaderWaitsForALateSuccessor`.
