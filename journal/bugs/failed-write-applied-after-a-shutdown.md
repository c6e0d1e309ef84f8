# A stopping gateway failed calls whose writes were applied later

- **Found by** an independent model-run check of recorded requests.
- **Symptom.** After `STATUS_UNAVAILABLE` for an HTTP try, one read showed the lock free, and the next held.
- **Cause.** The shutdown canceled every call at once. The adapter then answered, while the write was still on its way to the owner.
- **Fix.** A sent write outlasts any cancellation of its call: a shutdown, a later call with its ID, or a caller's half-closed connection. The call returns the owner's answer, or the router's failure after the write deadline.
  If that takes over 2 s, a shutdown closes the connection without a response. A caller's own deadline still ends the call, with an unknown outcome.
- **Cost.** A shutdown waits for one round trip, and at most the 2 s that it allowed before. **Test.** `TestShutdownFailsNoCallBeforeItsWriteIsAnswered`.
