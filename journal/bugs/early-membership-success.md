# Membership commands succeeded too early

Independent model-run tests of membership changes and of the operator's tools found five ways to lose every lock while commands succeeded and `status` was healthy.

| Case | Cause | Fix | Test |
|---|---|---|---|
| One of three nodes failed within 18 s of a replacement | A lease changes its terms once at a time, so they still named the removed node | `member remove` waits for the terms, and `status` warns `removal_incomplete` | The case `member remove` in `internal/cli`; `TestReportWarnsOnceForEachRootCause` |
| Two witnesses were removed without a pause | The check read the directory, which lacked the first removal | A removal waits until the previous one is recorded, and counts removed voters | `TestVoterRemovalWaitsUntilThePreviousOneIsRecorded` |
| `attest destroyed` accepted a running region | The gateway had missed a reload, and probed nobody | The global leader rejects it while a subject reports | `TestLeaderRejectsTheAttestationOfANodeThatReports` |
| A true `attest destroyed --region` gave two holders | Nodes had a new region in the file, but the old one in the directory | The leader rejects a region about which the two disagree, and `status` warns `region_differs` | `TestRegionIsNotAttestedWhileTheFileHasMovedOneOfItsNodes` |
| A replica had missed a reload, and rejected a new member | Nothing compared the files | Each role reports a hash of its tables, and `status` warns `configuration_differs` | `TestReportWarnsOnceForEachRootCause` |

Cost: `member remove` takes up to 18 s after another change. For a witness, or a region's sole acceptor, it waits 18 s more for the previous terms. A group of three still tolerates no further failure during that time, but the replacement no longer looks complete.
Without a global majority, a regional removal returns with a diagnostic instead of waiting.
