package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The expected failures of docs/known-issues for a client with many callers. */
class QueuedCallsKnownIssuesTest {
  private static final String UNEXPECTED_PASS =
      "unexpected pass: make this an ordinary test, and update its page in docs/known-issues";
  private static final int CALLER_COUNT = 200;

  private static void startWaitingThread(Thread thread) {
    thread.start();
    while (thread.getState() != Thread.State.WAITING) {
      Thread.yield();
    }
  }

  @Test
  @Timeout(60)
  void readerDoesNotWaitForAllQueuedCalls() throws InterruptedException {
    Scheduler scheduler = new Scheduler();
    AtomicInteger precedingCount = new AtomicInteger();
    CountDownLatch pendingCalls = new CountDownLatch(CALLER_COUNT);
    Runnable call = () -> scheduler.runLocked(pendingCalls::countDown);
    Runnable handleFrame = () -> precedingCount.set(CALLER_COUNT - (int) pendingCalls.getCount());
    Thread reader = Scheduler.createThread("reader", () -> scheduler.runLocked(handleFrame));
    scheduler.runLocked(
        () -> {
          Stream.generate(() -> new Thread(call))
              .limit(CALLER_COUNT)
              .forEach(QueuedCallsKnownIssuesTest::startWaitingThread);
          startWaitingThread(reader);
        });
    reader.join();
    pendingCalls.await();
    assertThrows(
        AssertionError.class,
        () -> assertTrue(precedingCount.get() < CALLER_COUNT / 2),
        UNEXPECTED_PASS);
  }
}
