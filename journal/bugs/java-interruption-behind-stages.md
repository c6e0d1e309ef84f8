# Java's interruption of a lost campaign waited for the application's stages

An independent model-run test of the clients cut off a process that was limited to 150 threads, and whose 200 `onEnd` stages blocked. Its campaign wrote for 14 s after the next grant.

The [move of interruptions out of the mutex](java-stop-notices.md) had put them in the queue that completes futures, and no further worker could start.

Interruptions now have their own pool. One of its workers stays for as long as a client is open, which costs one thread for each JVM.
At the thread limit, an interruption that waits for a `FileChannel` still delayed later ones, until [a later fix](java-interruptions-behind-slow-reads.md).

Test: `blockedStagesDelayNoInterruptionAtThreadLimit`.

No small fix exists. `Thread.interrupt` closes the channel on the calling thread, and nothing public tells beforehand whether it will block. So only a reserved thread for each campaign
would suffice, which halves the number of campaigns that fit under the same limit.
