# A machine that lacked CPU was given a group to lead

It was a recorded known issue, seen in a run with several groups. The machine answered probes promptly, led fewer groups than the others, and got one. That group was slow until the machine handed it back, after 11.5 s.

The rule that spreads leaders compared only round trips. It now also passes over a follower that needs over 1.75 times as long as the leader to apply the log, the factor at which a saturated leader hands over.
`TestSpreadAvoidsAMachineThatLacksCPU` shows it.

**A smaller difference.** In a later run, a machine that lacked a third of its CPU still got a group. One window is too noisy for a lower factor, so the leader now also averages each follower's cost over its own, and allows 1.1.
An equal machine has about 0.8, and that one would have 1.2. `TestSpreadAvoidsAMachineThatLacksAThirdOfItsCPU` was the expected failure. The run on separate machines was not repeated.

**Cost.** A noisy window postpones a handover for balance by 3 s. A group with too little traffic has no apply time, so round trips alone still decide there.
