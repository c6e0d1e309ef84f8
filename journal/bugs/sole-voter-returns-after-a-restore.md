# A voter that led a log of its own took the cluster's groups

- **Found by** two independent model-run tests on real processes: of [the rules for nodes that missed a restore](nodes-that-missed-a-restore.md), and of
  [the fix for a misinitialized voter](misinitialized-voter.md).
- **Symptom.** The only voter lost power, the cluster was restored with two more voters, and the first then booted with its disk and its old file. Or one of three voters was
  initialized from an outdated file in which it is the only voter. Every group lost its locks, and did not serve for the 200 s observed. No overlap or lower token was seen.
  Release 0.5.0 loses the locks in the second case too; it was not run in the first.
- **Cause.** That voter is a majority of its own voters, so it queries nobody, and never reaches `checkFoundingHash`. The current file still lists it, so it answers
  the linearizable read by which a node changes logs. The groups alternated between the two logs.
- **Failed attempt.** A node never changed to a log without a majority of its configured voters. An independent model-run test found two regressions: a recovery never ended after the voters had returned to an
  image from before their growth, and a group that kept running ignored a restore with fewer voters until a reload. It also showed that a restarted gateway could stay on the wrong log, if that one answered sooner.
- **Fix.** The answers of such a minority log count only after 15 s of queries that no majority log has answered. A restarted node starts with the first directory that it receives. So a group's leader
  applies the same rule to its view, and a node's first confirmation by a minority log waits 1 s. The rule only ignores answers, as the network may, so `spec/restore.pml` covers it unchanged.
- **Cost.** Those two recoveries take 15 s longer. While the file lists twice the voters that the log has, a node's first confirmation takes 1 s longer.
  While the other log runs, nodes query the voters five times a second.
- **Replaced.** If the true global group did not answer for 15 s while the other log ran, the groups still changed logs, and 1 s sufficed for a gateway that had just restarted.
  Nodes now [count the configured voters' answers](../second-global-log.md), without a timeout.
