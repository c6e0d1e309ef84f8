# Shared locks and permits

**Problem.** Readers could not share an account, and a batch could not limit itself to N jobs. The targets were a cost within 1.2 times that of an exclusive lock, also with 10,000 readers
of one lock, and no more time or memory for exclusive locks.

## Where further holders are stored

| Option | Result |
|---|---|
| Waiter records in the state held | Session lists, minimum holds, retention, validation and reclaim all take a lock's record, so each would need a second version. Not built |
| A lock record with only the queue, and a child record for every shared grant | A sole reader costs two records, and its release three more dependent cache misses. Not built |
| **The first grant in the lock's record, and one more record of that type for each further grant** | Chosen. A sole holder takes the same path in every mode, and the code for one grant did not change |

The record had no padding left. The two sequence numbers, which only gRPC and HTTP callers use, moved to the side record of minimum holds. Their 12 bytes now have the mode, the slot,
the start in tenths of a second and a reference to the lock's index of grants. It still has 104 bytes. A waiter grew by 8 bytes, and a session by a cell of 64 for its identity's name.

The comparison with the reference model found the one bug of this layout. Prefetching guesses a lock's slot, and a lookup accepted the guess if the name matched.
Within one command, that slot can be freed and reused for a further grant of another lock of the request. The lookup then returned a record without the queue.

## Rules

| Question | Options | Choice |
|---|---|---|
| Offers to consecutive readers | One after another, or all at once | At once. Readers that have waited for 250 ms need offers, and 10,000 round trips would take seconds. The offers are counted, so that taking one scans nothing |
| A suspended reader returns among offers | It withdraws those behind it, or joins them | It joins if it fits. Otherwise each of n late readers would cause up to n new offers |
| An exclusive request for a name with permits | An error, or it waits | It waits. A client of 0.6.0 gets no new error, and an operator can pause all jobs |
| Validation of a reader's token | Valid, or valid only if the request names the mode | Only with the mode. An existing resource takes `OK` to mean that the caller is the only holder |
| Readers behind a shared multi-lock waiter that lacks another lock | They pass, or wait | They wait. The offers then stay a prefix of the queue |
| Ended sessions among 10,000 readers | Scan at each request, or count at the session's end | Count. It walks the ended session's contended locks once |
| A request that reaches a group of format 5 | Log it and reject the response, as for a minimum hold, or never log it | Never. The old rules would queue it as exclusive, and could grant it in an event |
| The holder's identity | The table has only a hash. The client sends the name, or the gateway adds it | The gateway, to each `attach`. That also covers clients of 0.6.0 |
| The secondary's copy | Send a changed lock whole, or each further grant by itself | By itself. A release among 10,000 remote readers is under 500 bytes. A lock's waiters are still sent whole |

## Cost

All figures are from four CPUs of a busy, shared machine.

`BenchmarkApply` with 1,000 locks varied from 204 to 465 ns between runs, so the comparison counts instructions with cachegrind. These are per request, in the table's packages:

| Build | Instructions |
|---|---|
| Before the modes | 2,775 |
| First version | 2,972 |
| An unused lock is deleted at once, and grants without a value or a hold skip two calls | 2,885 |
| No closure in the prefetching lookup | 2,839 |
| A new name skips the checks of its occupants, and a single name is not appended twice | 2,778 |

Moving the copy of a shared page out of `slab.Edit` was meant to shrink it. The compiler then stopped inlining `Edit`, which added about 90 instructions.

`BenchmarkApplyInModes` has 10,000 grants. The least of five to seven runs, in ns per request, with the worst in parentheses:

| Grants | Go maps, and `slices.BinarySearchFunc` twice per release | Slices, the store's hash index, and one branchless search |
|---|---|---|
| Exclusive | 335 (536) | 260 (494) |
| One reader per lock | 325 (504) | 262 (437) |
| Two readers per lock | 806 (1,062) | 390 (799) |
| 10,000 readers of one lock | 545 (986) | 379 (703) |
| 10,000 permits of one lock | 732 (1,161) | 450 (1,089) |

So applying a further grant still takes 1.5 to 1.7 times as long as an exclusive one. Its index entry and its record are not prefetched, and the search by token is a chain of dependent loads.
Applying is a small part of an operation, though. One run of `meridian-bench scenario lock-modes`, as medians of five alternating rounds, with clients and three servers on those four CPUs:

| Grants | Operations/s | Server CPU per operation, µs |
|---|---|---|
| Exclusive | 148,900 | 11.0 |
| One reader per lock | 165,000 | 10.5 |
| 10,000 readers of one lock | 157,800 | 11.5 |
| 10,000 permits of one lock | 141,700 | 13.0 |

That run preceded a faster scan for a free slot. A writer's release reached the last of 10,000 silent readers in 35 ms.
With 10,000 readers, a get took 0.33 ms against 0.32, a listing of all holders 9 ms, and an HTTP acquire and release 3.4 ms in either mode.
