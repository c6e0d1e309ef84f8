# The simulator's balance check rejected an operator's moves

- **Found by** a new seed of `random-elections`, at a rate of about one in 200.
- **Symptom.** Five members led 1, 1, 2, 1 and 0 elections indefinitely.
- **Cause.** The check was wrong. An operator had moved both of those two elections, and a move lasts until the regional leader changes.
- **Fix.** If only moved elections explain an imbalance, the scenario restarts that leader. It then requires even shares as before.
- **Test.** That seed then passed, with the event "imbalances from an operator's moves".
