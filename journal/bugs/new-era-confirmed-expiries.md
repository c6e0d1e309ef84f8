# A new era confirmed expiries while the old one still acknowledged

- **Found by** reading the acceptor's code while fixing [duplicate hardware IDs](duplicate-hardware-id.md), and then in the simulator, in 10 of 10 seeds. It needs no duplicate ID.
- **Symptom.** Two replicas had been replaced, and their successors renewed another region's lease behind a split. The first machines and the third replica started from old images. That region's namespace was taken over while its holder still had the lock.
- **Cause.** Without a barred majority of the recorded machines, a new era's acceptors acknowledged nothing. But they still applied revocations, and reported that their own promises had expired. The model and the design had both actions wait.
- **Fix.** They promise every lease until that majority is barred, and from that instant.
- **Tests.** The scenarios `replaced-acceptors-with-old-disks` and `clone-beside-rebuilt-acceptor`.
- **Cost.** After a region's power failure, it confirms other takeovers 18.3 s after its election instead of after its start.
