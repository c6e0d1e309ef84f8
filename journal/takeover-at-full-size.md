# `fast-takeover` at full size

**Problem.** At scale 1 on one machine with 32 cores, the local p99 was 6 to 7 s before the cut, at a third of the offered rate. The last new leader came after 6.5 to 7.6 s.
Those are two separate effects. The runs below had ten cores of a busy machine, and there is one run for each figure.

## The collapse is the machine's

`peak` has no `fast` namespace, secondary or election set, and collapses in the same way with the same load for each core. So does cce4c38d.

| Scenario on ten cores | Build | Busy cores | Local p99, ms | The generators' scheduling lag, p99, ms |
|---|---|---|---|---|
| `peak`, scale 0.15 | 76fb82c2 | 8.5 | 167 | 82 |
| The same | cce4c38d | 8.1 | 166 | 66 |
| `fast-takeover`, scale 0.15, hot region before the cut | 76fb82c2 | 8.3 | 328 | |
| `peak`, scale 0.31 | 77b3a396 | 9.9, about 3 of them for other programs | 25,379 | 25,674 |
| The same | cce4c38d | 9.6, about 1 of them for other programs | 5,280 | 5,161 |

The lag is the whole latency: the requests had not been sent. No process used more than 1.2 cores at scale 0.15, and the link emulator used 0.3 to 0.4. The 12,000 elections cost their
leader less than 0.1 core. The two overloaded runs do not compare the builds, because their competition differed.

A mean over the whole scenario hides the saturation, since it can wait for a minute on about one core before its load starts. A 32-core machine should therefore run it at a scale of about 0.3,
and at most 0.5. `--scale 1 --load-flag=--scale=0.3` keeps all 12,000 elections.

## The late leaders were the client's

With all elections and almost no load, the new terms still began in steps of one round trip, from 4.5 to 5.4 s. A trace of the electors showed why:

1. The first offer after the activation has a gap in the notification count, so the client sent all of its 135 waiting acquisitions again.
2. Each of its 30 other offers then sent its acquisition a third time, at the end. That superseded the earlier copy.
3. A gateway passes the first 4 KiB of a connection at once. The rest is bulk, whose window to a shared remote group starts at 24 KiB. So the winners waited for up to three more round trips.

| Option | Result |
|---|---|
| A larger initial window | Not built. It protects other identities on a slow link, and any size is too small for some set |
| Repeat the waiters at the end of the frame, except those that were sent after the gap | Chosen. The answers to offers leave first, and once |

| Load | Last new leader before, s | After |
|---|---|---|
| 0.5% of the peak | 5.44, 5.4 | 4.89 |
| 3% | 6.20 | Not run |

The other three clients had the same order, and now have the same rule. A vector of `sessions.yaml` failed in each of them before.

**Open.** A client with more than about 50 offers at once exceeds those 4 KiB, and its other answers may still wait for the window.

**Wrong guesses.** The secondary's chunks, the planner, and the emulator.
