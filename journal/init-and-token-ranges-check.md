# An independent model-run check of `init`, second logs and token ranges

The check ran real processes with the Go client, and found one wrong answer.

## A first cluster finished before a distant node could connect

**Symptom.** One of two regions was erased, and initialized with `--first-cluster` and a file that omitted all other nodes. Those still ran, and could reach it.
With 200 or 300 ms of extra one-way delay, the new cluster granted a held lock after 1.2 s. With 100 ms or none, it waited.

**Cause.** An unlisted node's connection restores the wait only during the first round. That round took about 1 s, and a dial backoff and a TLS handshake can take longer.
The simulator's scenario passed without showing this race.

**Fix.** That round lasts for at least 2 s after the election. All 6 repetitions then waited, and five regions granted 3.3 to 3.8 s after the last start.
`TestFirstClusterAwaitsTheConnectionOfADistantUnlistedNode` has the rule. A cluster called `dev` is exempt, because its launcher lists every node.
A node that needs longer to connect counts as cut off, so the operator's statement must still be true.

## Other attempts

| Attempt | Runs | Result |
|---|---|---|
| False `--first-cluster` beside a paused, a cut-off or a rebooted node | 3 | `init` fails. The emulated cut accepts connections; a failed dial is the next row |
| The same, beside stopped replicas or voters with stores or markers | 11 | No grant within 20 s, which outlasts the old grant. One surviving replica of three needs `attest stopped`, as after a plain `init` |
| The flag on two voters of three | 1 | A node exits with an error, and nothing is granted |
| `attest destroyed --group` while a replica rejoins | 40 calls | All rejected |
| The same, with a held lock, after two or three of three disks were emptied | 3 | Accepted. The next grant follows the holder's deadline, with a higher token |
| A second log beside one empty voter, of four voters | 1 | 2,105 grants, no `NOT_FOUND` |
| The same, with three of the four disks lost | 1 | The empty voters abstain, so the new log replaces the cluster. Its namespaces are `NOT_FOUND`, as after any `init` without a backup |
| Old voters return during a restore, then two more restores from that backup | 1 | 807 grants, with one holder and rising, distinct tokens |
| An upgrade from 0.6.0, then moves, deletions, creations and a takeover | 1 | 8,720 grants. The 6,212 after the upgrade have distinct tokens; on 0.6.0 the same check fails |
| A development cluster restarts on its directory | 2 | One holder, rising tokens |

The simulator found no violation in 150 seeds each of `random-duplicates` and `random-mistakes`, before the fix. Unit tests caught the mutations `restore-old-confirmation` and `attestation-of-survivor`.

## Claims of impossibility

- **A restore after fast clocks, or with slow ones: agreed.** Two restores with equal inputs cannot order their tokens. The 35 s follow from the chosen wait, so a longer wait would allow more.
- **A late attestation of a restored replica: not agreed.** The two runs that look the same differ in whether the attestation is true, and the guarantees assume that it is.
  So a rule that ends the wait would keep every promise. The wait is a reasonable safeguard, and the issue is open rather than impossible.

## Changed tests

| Test | Verdict |
|---|---|
| `TestOnlyGroupIsRebuiltWhileItsNodesRunAsVoters` | It no longer expects a rejection once most replicas answer with empty logs, which is the new rule. It adds two other rejections. It holds no lock, so the attempts above covered that |
| `endorsement_test.go`, for `minority_test.go` | Stricter: no timeout confirms a second log |
| The voters that give up a store in `founding_test.go` | As strict, with the same eight cases. The table now observes the decision, and another test the rejoin |
| `view_test.go` | As strict. A serving group contradicts only a recovering log, and a new test covers the other case |
| The token checks | Stricter. The simulator compares live grants across namespaces, and the history's checker all grants, except in upgrade runs. `test/exclusion` is unchanged |
