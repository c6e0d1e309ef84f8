# A PING replaced the directory position of a test vector

- **Found by:** a run of CI, in which `TestClients/java/Vectors/directory_positions` failed.
- **How it showed:** the third transmission of an `attach` had the scripted gateway's position, and not that of the preceding `RETRY`.
- **Cause:** the test. A client sends `PING` after 100 ms without a due response, and takes the position of any response, as the protocol requires.
  The scripted gateway put its own position into every answer to `PING`, so the vector passed only if its steps were less than 100 ms apart.
- **Fix:** only the answer to a connection's first `PING` has a position. No assertion changed.
- **Test:** the vector now waits for 300 ms at that step. Without the fix, it fails with the message that CI printed.
