# A cheaper apply

## Problem

One namespace is bound by its leader's thread, and on separate machines that thread is [93% busy at the peak](where-the-time-goes.md). Applying requests is over half of it, with a flat profile.

## Method

A replica's log was recorded in `one_namespace` (4.2 million requests) and in `hot-peak` at 0.3 of its scale (1.9 million). A test replayed each with a leader's outbox.
The machine was busy, so the compared builds ran at once on one CPU, and the figures are the thread's CPU time in ns per request, as means of six replays. They vary by about 3%. Compare only within a column.

## Each change, added to the row above

| Change | One namespace | | The peak | |
|---|---|---|---|---|
| None | 519 | 546 | 794 | 782 |
| An index of 64-byte buckets with tags, instead of linear probing | 501 | | 741 | |
| The first eight fields of a request are decoded directly | 487 | | 732 | |
| A response with only its first five fields is encoded directly | 458 | 484 | 679 | 687 |
| Prefetch the slots that new locks will take, and a repeated session once | | 468 | | 714 |
| Pending sizes for eight identities instead of one | | 466 | | 674 |
| A slab's page is a pointer to an array, indexed without a nil check | | 439 | | 647 |

[An earlier entry](pipelined-throughput.md) rejected such a decoder as too small a gain. This one also serves the gateways, and passes the rest of a message to the generated code, with which a fuzz test compares it.

| Not kept | Result |
|---|---|
| Encoding a varint without a branch | 357 and 553 ns against 357 and 548 |
| A prefetch window of 64 requests | 350 and 543 in that series |
| Testing a response's other fields one word at a time | 350 and 465 against 347 and 464 |
| Huge pages | In a C program over 128 MiB, a prefetched miss took 12 ns instead of 14 to 15, and a dependent one 177 instead of 212. Go offers no setting for them |

[The end-to-end figures](leader-thread.md) include other changes.
