# A Python close freed the lock of a `with` block that still ran

- **Found by** an independent model-run test of the clients.
- **Symptom.** After `await client.close()` inside `async with grant`, the lock was free when the block resumed. So was that of a block that waited for another thread's close.
- **Cause.** Only the blocking client knew of blocks, and only of those on the closing thread.
- **Fix.** If any block of a grant has not released it by the stop timeout, its namespace session is left to expire. That needs no search for the closing task.
- **Cost.** A block that ignores the close hands over at the expiry instead of after 0.5 s.
- **Tests.** `test_asyncio_close_inside_the_block_of_a_grant_leaves_its_lock_to_expire`, and the test that follows it.
