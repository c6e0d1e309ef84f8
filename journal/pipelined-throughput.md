# The CPU of a pipelined operation

## Problem

Three groups on three servers of 4 cores completed 2.9 million operations/s, 26 times ZooKeeper. The target is 30 times, about 3.3 million. Applying each request on three
replicas was 62% of the servers' CPU.

**The target is still missed: 28 times.** The apply benchmark is a quarter faster, but no end-to-end gain could be separated from the hosts' noise.

## Result

`meridian-bench compare` on one 32-vCPU machine, in thousand operations/s, in three alternating rounds with one generator and every answer checked. The release has one group and
one identity, because it throttles several. The host withheld 110, 35 and 8 s of processor time from the runs of the last two rows, and about 1 s per round from the others.

| Servers | 64 uneven namespaces | One namespace |
|---|---|---|
| ZooKeeper | 92, 90, 97 | 88, 98, 101 |
| 578a659 | 798, 886, 866 | 1,454; 1,330; 1,296 |
| **This work** | **2,468; 2,710; 3,102** | 1,257; 1,398; 1,451 |
| The same with profile-guided optimization | 2,757; 2,966; 3,340 | |

The median against ZooKeeper's best run is 27.9, and 13.8 in one namespace. All rows share the generator, so the factor of 3.1 over the release is the product's. Nearly all of it
comes from [several groups](several-groups-per-server.md), which need the generator's 122,880 requests in flight: with 49,152 they gave 2.3 million.

## Designs

The benchmark figures are ns per request. The compared builds ran at the same time on one CPU of a busy machine, so only figures in the same position of a row can be compared.

| Design | Measurement | Verdict |
|---|---|---|
| A software pipeline of prefetch instructions | Over namespaces: 474 to 557 against 440 to 534, in separate runs | See below |
| That, with slab pages as slices, one hash per name, and batched size accounting | Over namespaces: 420, 471 against 481, 547. With 400,000 locks: 453 to 684 against 437 to 549 | Replaced. Commit "Apply requests with fewer cache misses and hashes" |
| **The same, prefetching a window of 32 requests in short loops** | Over namespaces: 438, 509 against 561, 680. With 400,000 locks: 528 to 743 against 673 to 815 | Kept |
| Decoding the first eight fields without a dispatch | 442, 544 against 463, 547 | Reverted: too little for a second decoder. Commit "Decode the first fields of a request without a dispatch" |
| Larger and rarer log entries for pipelined traffic | Switched every second in one run. Medians of five: 2,810 unchanged; 2,854 at 256 KiB; 2,742 to 2,788 at 512 KiB; 2,584 at 1 MiB with larger gateway batches | Reverted. Commit "Give pipelined traffic larger log entries" |
| Huge pages for the heap | One run each: 2,708 against 3,039; on six server cores 1,732 against 1,616 | Not built beyond the trial |
| Profile-guided optimization | Benchmark: 387, 394 against 434, 465. End to end, 8 to 12% in the table above | Reverted. Commit "Optimize the server with a recorded profile" |

The hashes and the size accounting alone gave 427 to 525 against 479 to 545 in separate runs. The slices were not timed alone.

Profile-guided optimization always ran second while the host became quieter. Against the mean of its two neighbors it gains 6 and 2%. Six side-by-side pairs on three cores each
gave means of 747 and 740. It also makes a fresh build compile every dependency again. It is the first thing to time on a quiet machine: the series above has it at 30.6 times.

## Wrong guesses

- **A prefetch does not wait.** Go checks a pointer for nil by loading from it, so taking the address of a field, or indexing a pointer to an array, was itself the cache miss. The
  instruction also appears to wait for its page walk: it has 16 to 19% of the samples with large tables. Prefetches between other work then wait one after another.
- **Larger entries save a fifth of the CPU.** One run on six cores said so, as had an earlier series. Interleaving the variants within a run showed no gain.

## The remaining cost

An operation takes 3.3 µs over the three servers, which use 10.4 of their 12 cores. So these cores allow 3.6 million operations/s, and the target needs 6% less CPU or 6% more utilization
than the best run. By a profile of the build with the software pipeline:

| Part | µs per operation |
|---|---|
| Executing the request three times | 1.0 |
| Decoding it, finding its table and prefetching, three times | 1.0 |
| System calls, copies and encryption | 0.6 |
| The gateway and everything else | 0.7 |

With 1,000 locks, where nothing misses a cache, an apply takes about 0.26 µs. Three of those instead of the first two rows would allow 5.8 million. One namespace is bounded by its leader's thread,
at about 0.7 µs per request.
