# One mutual exclusion checker, and one benchmark harness

The simulator, the fault suite, the end-to-end tests and the benchmarks each decided by their own code whether two grants conflict.

| Option | Verdict |
|---|---|
| Every caller records intervals, and one function checks them at the end | Rejected by reasoning: the simulator would no longer stop at the faulty step, and the load generator cannot keep 3 million intervals a second |
| One rule for a pair of intervals, with an entry point for live grants, for ending grants and for recorded ones | Chosen: `test/exclusion` |

The benchmarks had the strictest rule for recorded grants: it also compares each with the one that ends last, so a clock tolerance cannot add up along a chain. The fault suite now has it too.
Rules about deadlines and reads stay with their callers. The counters of 24 random simulator seeds were equal before and after.

The scenarios, the paths and the comparison now start, profile and observe Meridian through `bench/internal/harness`.

Comparing the scenarios with the targets found six differences. `mixed` had 120 µs and 5 ms instead of 200 and 10. `move` allowed 1 s instead of 500 ms. `slow-link` allowed a direct round trip
and 50 ms too much during spikes, and ignored the first second of loss. The server faults accepted failed requests, `overload` had no limit on memory, and `region-loss` had no machine down elsewhere.
