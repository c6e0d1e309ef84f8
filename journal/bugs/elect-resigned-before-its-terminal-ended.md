# `meridian elect` resigned before its terminal had ended

- **Found by** an independent model-run test of the clients.
- **Symptom.** The reader of its pseudoterminal had none of the stop timeout.
- **Cause.** The terminal of a session leader ends at its exit.
- **Fix.** It then exits at once, and leaves the election to expire, as behind a wrapper.
- **Test.** `TestElectKeepsTheElectionUntilItsTerminalEnds`.
