# `meridian elect --ttl 1s` lost a distant term at once

- **Found by** an independent model-run test of the clients.
- **Symptom.** At a round trip of 250 ms, it printed the term and exited with 76.
- **Cause.** Only the stop timeout remained when the first renewal was answered.
- **Fix.** With under 1 s left, it prints the term after that answer.
- **Test.** `TestElectPrintsAShortTermOnlyAfterARenewal`.
