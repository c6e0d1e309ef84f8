# A move after a clock setback gets a small token range

- **Status.** Open, and a cost of [admitting such moves](moves-after-a-clock-setback.md). No fix was tried.
- **Found by** an independent model-run test of that change, on real processes.
- **Symptom.** After a step back of 35 s, a move got 2^24 tokens, in 2 of 2 runs. Before that change it waited 9 s, and got 2.4 billion.
- **Cause.** `getTokenWait` admits the move by the highest median of the wall clocks, but `setTokenRange` sizes the range by the present one.
- **Proposed fix.** Size the range by the highest median too. Every voter must compute the same range, so the command would have to carry that value.
- **Test.** `TestMoveAfterAClockSetbackGetsAFullTokenRange` is the expected failure, in 20 of 20 seeds. `TestOperatorCommandsHaveTheExpectedOutcome` passes it without the setback.
