# Snapshots and moves in bounded memory

## The problem

With 672 MiB of state, wiping a replica raised RSS from 1.1 to 3.4 GiB, and a move raised it to 4.5 GiB. A snapshot was one buffer, then
one encoded message, then one received frame, and it was decoded on the actor's thread. A move sent chunks, but encoded all of them first.
Separately, a leader kept up to 256 MiB of log for a slow follower, whatever the size of its state.

## Options for snapshots

1. **Encode chunks from a capture on demand.** No disk write at the leader, but the state machine's encoder pushes into a writer. It
   would need a parked goroutine, which the simulator cannot schedule, or a resumable encoder for both tiers. A lost chunk would also have to
   stay in memory.
2. **Send the last saved file.** No extra work, but the log since that snapshot is not in memory, and is up to six times its size.
3. **Save a new snapshot and send that file.** Chosen. Saving already streams, any chunk can be read again, and the sender's only state is
   a deadline that postpones the next save. It costs one write of the state at the leader.

The receiver pulls one chunk of 1 MiB at a time, and requests the next when it starts to store one. A window was not needed: inside a
region the disk is the limit, and the global state fits in a chunk or two. Raft sees the snapshot message only after the last chunk, so
to Raft it is a delayed message and no new safety argument is needed. The file's header has a fixed size and is written last, so
installing is a rename. A follower of the previous release gets the whole file in one message.

A move did get a resumable encoder, since it sends the difference between two captures. It stays 1 MiB ahead of the send window.

The retained log is now at most 32 MiB or the size of a snapshot, whichever is more. Beyond that a snapshot is the cheaper way to catch up.

## What tests of the transfer found

| Case | Result | Change |
|---|---|---|
| The log grows by more than that limit during one transfer | The member received snapshots without end | The leader also keeps the log of the transfer, up to 8 times the snapshot or 256 MiB. That allowance only falls afterwards, so a follower that is simply too slow does not keep it |
| Two members lag, and the disk of the first to answer is stalled | Each snapshot went to that member, and the other never caught up | Members share the file, which is kept until Raft has no transfer left |
| A follower of the previous release returns while a snapshot for another member is ready | It received a first chunk, ignored it, and waited for a timeout | The first chunk is read for each recipient |

A load that exceeds the allowance during every transfer still keeps a member from catching up. The remaining remedy is to throttle writes
for that member, which was not built.

## Measurements

128 MiB of values, one run each, peak RSS in MiB from 183:

| | Leader after the catch-up | Wiped replica | Leader after the move | Catch-up | Move |
|---|---|---|---|---|---|
| Before | 695 | 447, then 594 | 695 | 1.39 s | 3.3 s |
| After | 280 | 203 | 347 | 1.35 s | 3.0 s |

I expected the leader to stay near 183. The rest is garbage: each chunk is a new buffer, and Go lets the heap double before it collects. Any
traffic has that effect, so the test now lists the locks before it takes its baseline, and allows 1.5 times that.

A limit of 32 MiB was too low. It is 0.45 s of log at the pipelined maximum, and one slow sync made a follower need a snapshot in one of three
5 s runs (1.35 million operations/s, against 1.61 and 1.45). The limit is now 96 MiB, which is used only while a follower lags.

Not done: a starting replica still reads its snapshot file and the log after it into memory.

## Under load

`catch-up` and `move` with the hot region's population at 18,000 operations/s, on 12 cores of a busy machine. The greatest RSS of a replica rose 1.16 times in the catch-up, and 1.18 and 1.23 times in two runs of moves.
The pauses of the move were 662 and 468 ms, of the drain 418 and 427, and of the failback 472 and 485. A policy change sends no table, and paused for 345 ms: that is the way to the global leader, its commit and the way back.
One round trip of 90 ms to the destination adds to that, so the network alone takes nearly 90% of the target of 500 ms.
