# Safety review of the servers and the client core

A reading of replication, storage, the regional tier, routing, the gateway, the HTTP adapter, the transport and the client
core, by a model that had written none of them. I expected bugs in the recovery argument and found none there. Every
finding is outside what the simulator runs: configuration, goroutines, descriptors and sizes. Each was reproduced on the
old code, the third by a measurement and the others by the test that is named.

## 1. Founders with different files diverged silently

`init` builds the snapshot at (term 1, index 1) from the local file, and Raft takes equal positions for equal states. Two
voters whose file gave a namespace to another group ran beside the other five without an error. Two voters are an
`any-peer` quorum, so that can give two owners (reasoned; the test stops at the mixed group). `init` on an added voter gave
it another voter's member ID.

Logging the initial state as the first entry would fix the directory but not the member IDs. A hash of the first snapshot now
travels in the membership, which every recovery reply already has. A member without entries stops on a mismatch; one with
entries ignores the reply, so a mistake on a new node cannot stop a running group. `internal/global/founding_test.go`.

## 2. Idle connections stopped a replica

Connections without a certificate used every file descriptor, and the replica exited under writes, which need new segment
and snapshot files. The same at each embedded gateway stops a region. A count of connections would have to span two listeners and know the
process's other descriptors. Descriptors are allocated lowest first, so clients are instead refused the highest eighth.
The check at `accept` is not enough: the gateway duplicates each socket after its handshake, which would move connections
into the reserve one at a time. `TestConnectionsLeaveDescriptorsForTheLog`.

## 3. One session could make a group unable to replace a replica

The limit was 2^24 records per namespace, but a peer accepts a snapshot of at most 1 GiB. A waiting acquisition of 32 long
names with a 4 KiB value added 668,687 bytes to the snapshot, so about 1,600 valid requests, in four sessions, were enough;
so were 262,144 held values in one.

Each record now has a size that bounds its encoding, summed per group and per identity in each table. A fixed share per
identity would waste most of a group, because a service's instances usually share one identity. So only the last quarter
is reserved for light identities. One with rights on dozens of namespaces can still fill it. The limits are constants,
because replicas with different files must refuse the same requests. `capacity_test.go`.

Thread time per applied acquire or release, alternating, at a load average near 100: 160, 190, 277, 233 ns before and
235, 230, 165, 223 ns after. The cost is below that noise.

## 4. A panic inside an HTTP handler left the node hanging

An idle actor runs on the goroutine that brings its input. For the HTTP adapter that is a handler, where `net/http`
recovers panics. A violated invariant would have left the router, and a replica that it had called, busy forever in a live
process. A pass now moves its panic to a new goroutine. `TestPanicEndsTheProcessEvenIfTheCallerRecovers`.

## 5. The shutdown deadlock was only half fixed

`Run` asked for a handoff by marking a tick as due. A goroutine that had claimed the actor, but not yet taken the mailbox,
consumed that tick and handed nothing off. The request is now a flag that no pass clears.
`TestRunEndsWhileAnotherGoroutineHasTheActor`.

## 6. Unordered commands were common, not rare

The HTTP adapter dropped the ordering rule after four `RETRY` answers, which take 12 ms of backoff. A frozen table also
answers `RETRY`, so nearly every command that met a planned move was unordered, and its delayed duplicate could orphan a
lock. Deduplicating batches at the leader misses a batch that the gateway gave up on. A last ID per connection needs
replicated state and its collection. Instead the refusal gives the session's last ID, and the adapter jumps past it by 2 to
32 round trips, so that a distant gateway is not starved (reasoned, not measured). `Request.unordered` is gone.
`TestNoFieldExemptsADuplicateFromTheOrderingRule`.

The price: a session whose last ID was set to 2^63 or more through the native protocol can no longer be used over HTTP.
`TestSessionWorksAfterHigherRequestID` required that for 2^64-1. It now requires it for a clock that is a century ahead,
and that 2^64-1 affects no other session.

A model that did not write this change checked the replacement. It is weaker for one input, and as strict for supported use.
Setting that ID needs the session's own identity to decode a handle that the API calls opaque, and use it natively. Over
HTTP alone, IDs are microseconds of a wall clock, and reach 2^63 after 292,000 years. The century case keeps both original
assertions (the release succeeds, the lock is free), and retries alone cannot pass it. One gap: "no other session" is
tested at 2^64-1, which the adapter ignores, and not at 2^63-1, which it adopts. From the code, that value lifts the shared
connection's IDs above 2^63, so the identity's sessions that use this gateway then fail at the others until it restarts. That
costs availability, for the identity that did it. It was fixed later: see `http-adapter.md`.

## 7. Unknown fields in admin requests were unbounded

The padding check skipped `admin` and `list`. A read-only identity could put 1 MiB into each of 2,048 status queries, which
are retained and sent on the control lane, whose queue of 16 MiB also carries heartbeats and lease renewals.
`TestPaddedRequestIsNotForwarded`.

## Smaller changes

- `backup` asks for a complete directory, and the gateway refuses an identity that would get a filtered one.
- `status` reports `group_reinitialized` instead of advising the operator to repair the network.
- `TryAcquire` can meet the caller's own lost grant. Releasing that grant early would break the deadline that the
  application may still rely on while it stops, so this is documented.
- `FuzzValidRequests` applies admitted requests to random states: 285,264 runs, no panic and no unrestorable snapshot.

## Checked against the source of etcd/raft 3.7.0

| Assumption | Result |
|---|---|
| An accepted membership change is logged | Not always: it becomes an empty entry, without an error, while `pendingConfIndex` is unapplied. `isPending` would then block all proposals. It holds here because changes are proposed only after the term's first entry is applied, and never from inside `handleReady`. |
| A heartbeat answer confirms only earlier reads | The context is a counter within one term, not our random ID. It holds because a restarted member never leads the same term again. |
| `ReadIndex` covers earlier terms | A single voter answers before its first commit. Regional reads wait for `isLeader`, which follows that commit. A single global voter can count as caught up without its last write; its restart promise covers that (reasoned). |

## Not changed

- Releases and renewals have no rate limit, so an identity with the `lock` right can fill a group's windows.

Three more findings, on reads, peer descriptors and admin calls, were closed later: see `delayed-calls-and-floods.md`.

# Second review: single-use IDs, slow links and rejoin entries

A reading of the changes after 2a54439 (release 0.1.0), by a model that had written none of them. Each named test failed before its fix.

## 8. Two releases applied one log differently

The known case was an old follower that ignores `single_use`. There were three more: an old leader logs an upgraded gateway's
request, which a new follower honors; a move brings recorded IDs into a mixed group; and an old gateway forwards field 21 with
another wire type, which only the new decoder rejects. `TestVersion1LogReplaysToTheSameSnapshot` replays a log from 0.1.0 with
these inputs, and compares the snapshot byte for byte.

| Option (only the last was built) | Verdict |
|---|---|
| Always write version 2 | If the first upgraded replica is elected, both others stop |
| Version 2 only for entries with `single_use` | The leader does not decode requests, and one HTTP `Cancel` would stop a majority |
| **The version is replicated state, raised by one entry once every member reports support** | Any order of upgrades works. The price: no `single_use` until the group's last replica is upgraded |

With both real binaries, once, in one region without load: replicas were upgraded and downgraded in turn, an erased one rejoined
beside an old follower, and the version rose after the last upgrade. The old binary then exited with its version error, at the
entry and also at a new group's snapshot.

## 9. A replica could save a snapshot past an entry that it had refused

After a failed `Apply`, the current `Flush` continued with the applied index advanced, and could start a snapshot that was due. The
restarted replica would have lacked those entries, without an error. A failed actor now starts no background work.
`TestFailedActorStartsNoBackgroundWork` covers that step; the snapshot itself is reasoned. Release 0.1.0 keeps the bug, so an
entry's version must equal the state's. A replica that skipped the upgrade entry stops at the next one. If it were elected first, the
others would stop instead.

## 10. A rejoined member could vote twice in a term

The argument assumed that a rejoin entry commits in its own term T. A deposed leader can append it, and commit it after winning T+2.
Meanwhile another node may have won T+1 with the vote that the member forgot. The member adopted only T, so it could vote in T+1
again, and with seven voters elect a second leader of that term (on paper). I found no lost write: the majority that elected T+2
refuses both leaders, so neither commits or serves. The member now adopts the term of the commit, which replies already carried.
Replies from 0.1.0 lack it. `TestRejoinAdoptsTheTermThatCommittedItsEntry`.

The fix let the mutation `rejoin-entry` survive, because its one scenario had failed only through the missing term. The new scenario
`uncommitted-rejoin` depends on the entry itself.

Attacks that failed on paper: a stale match index committing the rejoin entry, a commit between the steps of a progress reset, an old
disk's earlier membership, two concurrent rejoins, and a vote queued across its candidate's restart. Release 0.1.0 does not stop at
a rejoin entry, and need not: it changes no voter and keeps the unknown fields.

## 11. One lost batch shrank a healthy link's window

The lost batch was the oldest unanswered one, so the link counted as slow from 1 s until the retransmission at 3 s. A burst of
10,000 acquires then had 9,452 refusals. An overtaken batch now counts only if recent answers were slow too. The lossy-link
measurements were not repeated. `TestOneLostBatchDoesNotShrinkTheWindowOfAFastLink`.

## 12. The TypeScript client discarded slow responses

It still sent a request again after 3 s, and restarted an acquisition on expiring attachments without end. The conformance scenarios
`SlowResponseIsUsed` and `RepeatedExpiryIsReported` passed for Go and failed for TypeScript.

## Replaced tests

| Test | Verdict |
|---|---|
| The 2^64-1 case of `TestSessionWorksAfterHigherRequestID` | Stricter at 2^63-1, and a unit test has a stored 2^64-1. It had lost the acquire at the same gateway, which is restored |
| `TestRefusalIsCanceledOnlyIfOutcomeIsUnknown`, `TestUnconfirmedAttachmentEndsOneTTLAfterFirstSend` | Weaker: both now retry by reconnecting, so a client that never timed out passed the package. `TestUnansweredCallIsSentAgainAfterTheResponseTimeout` catches that mutation |
| `TestCallsFailWithoutConnection`, `TestUnreachableGroupIsRefusedAndRecovers` | As strict |
| `TestLostBatchIsRetransmittedAndFinallyRefused` | Its two replacements check both halves, to the tick |
| The simulator | No check or random schedule is weaker; a liveness exemption is gone |

## Checked, and not changed

- Recorded acquire IDs are at most 16 KiB per session, count toward the group's size, and are in the random snapshot, move and expiry
  tests. `BenchmarkApply` with 1,000 locks, alternating on a loaded machine: 329, 293, 291, 319 ns in 0.1.0, and 294, 294, 241, 320 ns now.
- A lost write or reply costs 3 s, as before, or up to twice a recent peak latency. The grant's validity now counts from the first
  transmission, so a new session with a TTL just above 3 s can lose its first grant (reasoned).
- A lost renewal delays no later one (`TestRenewalAfterALostOneIsNotDelayed`), so it costs a fifth of any TTL.
- The loss notice uses only the client's clock, and no client changes gateways on a refused renewal, so the 10 s refusal affects neither.
- A client counts either copy of a renewal from its one send time. The second copy can only delay the leader's expiry.
- A reply above 512 KiB is sent in parts, and only the last completes its batch. If an earlier part alone is lost, its callers now wait 12 s.
