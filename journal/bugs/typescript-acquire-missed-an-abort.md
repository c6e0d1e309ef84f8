# A TypeScript acquisition ignored its aborted signal

- **Found by** an independent model-run test of the clients.
- **Symptom.** A nested acquisition had a signal that combined the outer grant's with a timeout. It started after the outer deadline, and before any timer had run. It waited without limit, and was then granted.
- **Cause.** The call checked its signal, and then the session's deadline. That ended the outer grant and aborted the signal, before the call had added its listener.
- **Fix.** It checks the signal again after the deadline, before it creates a namespace session.
- **Elsewhere.** Reads and watches run no application code between their check and their listener. Go waits on the context's channel, Java has no future to cancel until the call returns,
  and asyncio delivers a cancellation at the next `await`.
- **Test.** "an acquisition rejects if its own deadline check aborts its signal", in `namespace-session.test.ts`.
