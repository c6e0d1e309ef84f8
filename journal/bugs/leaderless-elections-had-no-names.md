# The status page named no leaderless election

- **Found by** a model-run test of the status page in a browser.
- **Symptom.** It said "3 leaderless", and listed only the elections with a leader.
- **Cause.** Only `election-set show` got the names.
- **Fix.** Each set's summary has up to five names, within 512 bytes. A set that is known only from its record has none.
- **Tests.** The scenario `name-of-leaderless-election`, and `TestPageNamesLeaderlessElections`.
