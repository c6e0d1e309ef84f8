# A close in a disguised Python signal handler freed the lock of the interrupted work

- **Found by** reading, with [the earlier fix](python-signal-close-without-a-block.md).
- **Symptom.** A handler replaced itself, assigned to its `frame` parameter, and closed the session. The lock was free when the interrupted step resumed.
- **Cause.** The close recognized a handler by its registration and its parameters, and a handler can change both.
- **Fix.** CPython keeps the tuple `(number, frame)` until the handler returns, whatever that does. The close asks the garbage collector for such a tuple that names one of its callers, and that no Python object refers to.
  That replaces the tests of the registration and of deleted parameters. It was run on 3.11, 3.12 and 3.14.
- **Wrong guess.** The first version accepted any such tuple. The traceback of a handler with `*arguments` that has raised an exception keeps a copy, so an ordinary exit then left its locks to expire.
- **Rejected.** Counting every close on the main thread as a handler's needs no detection. But every ordinary exit with an unreleased grant would then hand over after 12 s instead of 0.5 s.
- **Cost.** Each close has one more call to the client's thread. With unreleased grants, a close on the main thread or in a greenlet also visits the heap once.
- **Tests.** `test_close_in_an_unrecognized_handler_keeps_the_lock` and the two that follow it.
