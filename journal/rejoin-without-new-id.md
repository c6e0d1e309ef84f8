# A rejoin keeps the member ID

## The problem

A node that restarted while another member was unreachable took a new member ID. The leader added it as a learner, removed
the old ID and promoted the new one. In between, an intact disk had no vote. If a minority then lost their disks, the group
had no leader for good, and no attestation helped. Of 100,000 random seeds, 42 were exempted from the liveness check for this
and three failed it ([simulator-findings.md](simulator-findings.md)). A schedule that aims faults at rejoins, `random-rejoins`,
showed how wide the interval was: 103 of 2,000 seeds failed, 73 in a regional group and 30 in the global one.

## Options

Only the last was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| Keep both IDs on disk, and swap them in one joint change | A joint configuration needs a majority of each side. If a minority is lost in it, the node must vote under both IDs at once. It also changes the disk format |
| Never give up the ID of a disk that is not empty | Every restart during another member's outage would cost a second voter until that member returned |
| Send the commit position in recovery replies | Settles one of the three seeds only |
| **Keep the ID, and commit one entry without the member** | The set of voters never changes, so the interval does not exist. No new field in the store's records |

The new ID had two jobs: to void forgotten promises, and to give the leader a match index of 0. Neither needs an ID.

## Why a rejoin entry is safe

The node draws a request ID after its start. A leader records it in a membership entry B, which is committed in term T (not
always B's own term: see [safety-review.md](safety-review.md)). The node takes no part
in Raft until some member has applied B, so a majority Q that excludes it has synced B in term T. The node then adopts T
without a vote, and B as its vote floor. The argument is an induction over recoveries: assume that every earlier recovery
left its member bound by each promise that can still decide anything.

- **Votes in a term after T.** The campaign began before the start, so before B existed, and a candidate's log does not
  change. Take the first such campaign to win. Its majority has a member of Q, which acknowledged B in T before it moved to
  the later term, and which therefore refuses a log without B. So none wins, however late the forgotten vote arrives.
- **Votes up to T.** The node casts no new one.
- **Acknowledgements.** No term after T had a leader before the start, so they are for entries up to term T. Such an entry is
  either before B in the leader's log, and so on Q, or can never commit.
- **Promises to ignore earlier leaders.** T is at least every term that had a leader. I first thought Q made this
  unnecessary, since an earlier leader cannot reach a majority any more. But it can add the node's acknowledgement to one that
  a member of Q gave earlier (`rejoin-at-deposed-leader`).
- **Earlier memberships.** An old disk may list a smaller group, in which the node would be elected. The floor keeps it from
  campaigning, or voting for such a log, before it has B.

A member with an empty log does not vote, cannot be attested, and cannot resume on the replies of the others. So a majority
of empty disks still elects nobody (`lost-majority`).

For liveness, asking for a rejoin gives up nothing. If the leader is lost at any step, an intact member still has the
all-members rule and the attestation. B is committed, so every intact majority has a log that reaches the floor.

**The price.** A new ID also fenced a replaced machine that was still running. Now two processes with one node name share an
ID, as two copies of one disk always did. Both would have to receive messages, and a node receives only at its configured
address, but it is a stated assumption now. A machine that may still run is replaced under another name.

## Lowering the match index

The library never lowers it. Removing and adding the follower in the leader's own tracker had been rejected, because the
library commits under the smaller configuration in between. Adding a placeholder voter first, which acknowledges nothing,
keeps every intermediate quorum at least as strict. Without it, a group of four answered a grant that two disks had
(`reset-progress`). A reset is always safe, so the trigger can be loose: any rejection of an index up to the match index.
That deleted the counting of rejections and the "abandoned term", in which a member ignored its leader.

## Three more bugs

Writing out the argument found these. No random seed had.

1. **One round of replies could lose an acknowledged write.** A follower acknowledges an entry and is restored from an image.
   The second follower answers its query, and only then receives the entry. The leader commits it with the two
   acknowledgements, answers the client, loses power before its own sync, and answers the query without the entry. The floor
   misses the entry, and the restored member helps to elect a leader that lacks it. `commit-between-replies` made replicas
   diverge in 5 of 10 seeds of the old code. A member now needs two consecutive rounds, answered by the same processes. They
   all ran in the instant between the rounds. A leader or candidate that was running then reports its own state. One that was
   not had already decided, so an intact member of its majority reports it. A start takes one more round trip.
2. **A delayed vote could count in a second campaign.** If a candidate and its voter both forget a term, the candidate can
   use that term again and receive the old vote. A vote now names the start of the candidate that asked. On the old code,
   `repeated-campaign` made replicas diverge in 10 of 10 seeds.
3. **A removed member could block an election.** It knew of its removal and stayed inactive, while the others had not learned
   of the commit and needed its vote. Replies now name a committed entry, which a leaderless member applies if its log has it
   (`removal-known-only-to-removed`). My first version had two faults. It sent only the sender's applied position, which a
   member that has merely heard of its removal lacks. And it raised the commit index without the term, although the library
   acknowledges its commit index to any leader that is not behind its term.

## Results

| Run | Before | After |
|---|---|---|
| Random seeds 0 to 99,999 | 3 failed liveness, 42 exempted | no violation, none exempted (1.2 million elections, 183,000 damaged disks) |
| `random-rejoins` | 103 of 2,000 failed liveness | no violation in 50,000 |
| The scenarios of the three failed seeds | 30 of 30 runs failed | no violation in 900 |
| `TestRejoinedMemberCompletesTheRemainingMajority`, real processes | the group stayed leaderless (one run) | 6 of 6 passed |
| Mutations caught | 51 of 52 | 67 of 67 |

Four new mutations survived at first. Each time the scenario had missed the state that it was written for.

## Mixed versions

The new fields are additive. A leader without rejoin entries answers the same request with a new learner, which the node
accepts. A newer leader removes a second ID of a node, which then rejoins under its voting one. An older node that needs a
rejoin at a newer leader waits until it is upgraded, and a newer follower that has lost entries waits for an older leader's
term to end. A unit test covers the second ID; [history-checker.md](history-checker.md) has the runs with both versions.

## The mutation that survived

Removing the replica's shrinking of a lease remainder had been listed as redundant. For P1 and P6 it is: replica and client
count disjoint parts of one lease, and the voter's stretched promise outlasts both. But the guarantees also say that no
holder's deadline exceeds the time at which its owner stops, and only this guard provides that. No check covered it.
`holder-of-lapsing-owner` does, and catches the mutation.
