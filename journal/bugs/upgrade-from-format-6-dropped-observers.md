# An upgrade from regional format 6 would have stopped the history

- **Found by** reading, when format 7 was added. No release had it.
- **Symptom.** After the upgrade entry, no grant was recorded, and every minimum hold lasted longer by the time for which the leader had led.
- **Cause.** The entry assumed a conversion from format 5. It replaced the table's rules with their observers, and its proposer restarted the log's clock.
- **Fix.** Both happen only below format 6. **Cost.** None. **Tests.** `upgrade_test.go` in `lockstate`.
