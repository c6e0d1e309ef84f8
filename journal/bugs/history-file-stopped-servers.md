# The history's file could stop a server, or list two holders

**Found by** independent model-run tests on processes. One flipped bit in a page header exhausted the memory at every start. One in a key listed a released
grant as held, beside its successor. A cycle of pages overflowed the stack. A query during a disk stall froze the leader, and other namespaces lost locks.

**Cause.** bbolt maps its file into memory and trusts every page. A checksum of each value does not cover a search that misses the value, and Go cannot stop
a goroutine in a page fault, so the next garbage collection waited for the disk.

**Fix.** The archive is a SQLite file with a checksum in each page, read with system calls. Every failure closes the file, so the next job opens it again;
before, a failed remap left it unusable. A reader of its own copies format 1. It bounds each size by two fields, requires the keys of each page to lie between
those of its parent, and takes only segments whose parts all match their checksums. Anything else is a gap. The old file stays unchanged until the upgrade
has finished, so 0.7.0 can use it after a rollback, and a second upgrade merges both.

| Option | Verdict |
|---|---|
| SQLite, translated to Go (`ncruces/go-sqlite3`) | Chosen. No background work, page checksums, and a full disk is an ordinary error |
| Pebble | Not built. It treats a failed write of its log as fatal, and its background work meets damage outside any caller |
| bbolt in a child process | Not built. That stops no server, but a damaged key still gives a wrong answer |

**Tests.** `TestFlippedBitGivesNoWrongAnswer`, `TestDamagedFormat1GivesNoWrongAnswer` (`-flip-stride` makes both denser), `TestArchiveMapsNoFile`,
`TestArchiveIsUsableAfterAFailure`, and `TestFormat1OpensWhole` with files that 0.7.0 wrote.

**Cost.** `BenchmarkBusySecond`, one run each: 35 ms per second of the peak against 31, 22.6 bytes per grant against 23.7, and 84,000 listed grants per second against 101,000.
The binary grows from about 43 to 53 MB, and its first build takes 45 s more of CPU time. The conversion needs room for a second copy, and pauses below 2 GiB of free disk.

**A wrong guess.** Page checksums seemed enough. But a lost or misdirected write leaves a page with a valid one, and `TestMisplacedPageInventsAndHidesNoGrant` then listed grants twice.
Keys must now rise, each value's checksum covers its history, and a grant is listed as held only if the table holds it (`TestGrantWhoseEndTheArchiveLacksIsNotListedAsHeld`).
Such a grant then has the end cause `unknown`, which may lack a gap. A read is repeated once if a listed grant has just ended, which takes up to 0.2 s in a busy namespace.

One run flipped every bit of a file in turn, and one flipped each bit of the first 48 bytes of each page of format 1, and every 127th elsewhere. Neither gave a wrong answer.
