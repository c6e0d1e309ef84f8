# A machine that lacked CPU was given a group to lead

It was a recorded known issue, seen in a run with several groups. The machine answered probes promptly, led fewer groups than the others, and got one. That group was slow until the machine handed it back, after 11.5 s.

The rule that spreads leaders compared only round trips. It now also passes over a follower that needs over 1.75 times as long as the leader to apply the log, the factor at which a saturated leader hands over.
`TestSpreadAvoidsAMachineThatLacksCPU` shows it.

**What remains.** A machine that is slower by less than that factor [still gets a group](../../docs/known-issues/spread-avoids-a-machine-that-lacks-a-third-of-its-cpu.md), as one did in a later run.

**Cost.** A noisy window postpones a handover for balance by 3 s. A group with too little traffic has no apply time, so round trips alone still decide there.
