# A previous owner reported a live session as expired

- **Found by** an independent model-run test of the [renewals during a move](holders-lost-in-moves.md).
- **Symptom.** A source that was cut off at the end of a move answered `expired` for 14 s, for a session of the next owner.
- **Cause.** Its frozen table still answers renewals, and took every session that it lacks for ended.
- **Fix.** After the ownership release, a renewal that names an incarnation above the table's revision gets `RETRY`.
- **Cost.** The other sessions of that request must also be renewed at the next owner.
- **Test.** `TestPreviousOwnerReportsNoSessionOfTheNextAsExpired`.
