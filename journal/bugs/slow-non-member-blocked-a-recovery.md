# A configured voter that had not joined blocked a global recovery

In one seed of `random`, an unproven global leader waited indefinitely, with every node running. Two groups had lost their histories, so they could not vouch for the voters, and the leader needed
an answer from each configured voter. One had not joined, and answered last. A round of queries ends once the *members* have answered, so its reply always had an old nonce, and was discarded.
The leader named it as awaited, and the simulated operator rightly did not attest a running node as stopped.

A leader now keeps its round open while a node is awaited, as an inactive member already did (`TestLeaderAccountsForANonMemberThatAnswersAfterTheMembers`).
Accepting replies to earlier rounds would have needed a second rule for their age.

Seed 6 of `rollback-to-sole-voter` was the scenario's own error. The simulator keeps the wall clocks of a majority of three voters correct, and the sole voter was the third, with a clock before 2026.
The recovery waited and logged why, as the runbook says. The scenario now runs the runbook's repair of implausible clocks, with the same expectations.
