# The simulator and its mutation run

The recovery protocol has no model, and real processes cannot hold a message for exactly as long as a race needs. The goal
was 100,000 seeds in about 15 minutes on 24 cores, or 0.2 CPU seconds a seed.

## Choices

These were reasoned about; the alternatives were not built.

- **One goroutine and an event heap**, not `testing/synctest`, whose goroutine order is not reproducible. A scenario is
  straight-line code that advances time, and a violation is a panic that `Run` recovers.
- **Checks during the run**, not a linearizability search afterwards. True time, tokens and revisions give the order
  directly, and the trace ends at the violation.
- **Leases of 1 to 3 s.** Idle ticks and heartbeats cost in proportion to simulated time, and a takeover at the default 15 s
  would outlast a whole run. The first version took 0.09 CPU seconds a seed (6,000 seeds on a loaded machine) for about 17
  simulated seconds. I spent some of the margin on a busier workload: 0.115 CPU seconds over 30,000 seeds.
- **A crash copies the disk.** The interrupted storage call finishes on the abandoned copy, so a power loss can fall inside
  any file operation without unwinding the stack.
- **P3 reads the disks** at 1% of commits, on copies with every unsynced write dropped. A missing fsync is found in the first
  simulated second, with no need for a crash to hit the gap.

## Mutations

The first run caught 47 of 50 removals, with 19 directed scenarios and 1,000 random seeds. I had written most of those
scenarios from the guards beforehand, so this says little about what random faults alone would find.

| Removal | Why it survived | Change |
|---|---|---|
| ReadIndex | A resumed leader usually learns the new term before it answers, and gateways have already moved on. I had assumed that pauses would cover it. | The fault `unnoticed pause` and the scenario `deposed-leader` |
| The table ID check | The scenario did not reach its target state: the stopped group's lease was revoked again as soon as it had a namespace. | Voter reports are dropped first |
| The replica's shrinking of a lease remainder | It is redundant. A voter waits D(1+r)/(1-r) on a clock of rate at most 1+r, so at least D/(1-r). Replica and client count disjoint parts of D at rates of at least 1-r. | None; listed as an expected survivor |

One of the 47 was false. Without the restart promise, an unrelated scenario timed out on a precondition that depended on
timing. I fixed that scenario, and a safety mutation now counts only if a safety check fails.

The rule that an expiring session is never renewed cannot be seen through the client core, which has given up by then. Its
scenario sends raw requests.

## Expected outcomes of the directed scenarios

Most scripts ended with the general checks only, so a reader could not tell what each was meant to show, and a script that no longer reached its fault would still pass.

A text format with an interpreter, as in etcd's datadriven tests, was considered and not built. The scripts draw from the seed, keep rules in variables and act in the
instant after a message, so the format would have needed variables, branches and callbacks. They stay Go functions. Each comment states the outcome, `expect` steps assert it,
and named set operations replace the bit masks on nodes. The assertions were chosen by recording the owner, leader and grants at the end of 80 seeds (10 for the long scenarios), and keeping those
that follow from the protocol. Outcomes that vary with the seed, as in `revoked-destination` and most operator mistakes, are left to the general checks.

An unmet expectation is reported only at the end of the run. Otherwise it would stop a mutated build before the safety violation that the mutation run requires.
The fingerprints of 1,020 runs, covering every directed scenario, were equal before and after.

## A mutation run that can be repeated

Each mutation ran all directed scenarios and then random seeds, one mutation at a time. The list had only been run in parts, and four liveness guards survived.

| Guard | Why it stays, and now has a unit test |
|---|---|
| `adopted-commit`, `forwarded-commit` | A member that is active and only lacks a commit index does not start a recovery by majority |
| `learner-position` | A recovery by majority ends the stall, but discards the group's locks |
| `attestation-clears-floor` | An operator's attestation would report success and do nothing |

`detectors.json` now records the test or scenario that caught each mutation, and that runs first. It records no seed, because any change of timing
gives a seed another history. A failure counts only if the unchanged source passes the same test or seed, which replaces 2,000 seeds of the unchanged source.

The first whole run, of 288 mutations, took about 95 core-minutes, with a few dozen of them run twice. The second, of 300, took 36. About a third of that was the search for one new survivor:
no scenario failed without `configured-majority` any more. It has a unit test too.

Random faults find both removals of the admin ticket by themselves, at seeds 3 and 381. The scenario `delayed-admin-copies` finds both within five seeds.
Three guards that needed 31 to 62 random seeds already had unit tests, which now count instead.
