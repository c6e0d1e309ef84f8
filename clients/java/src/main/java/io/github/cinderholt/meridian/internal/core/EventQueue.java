package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.ClientEvent;
import io.github.cinderholt.meridian.ClientEvent.Kind;
import io.github.cinderholt.meridian.ClientListener;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Separates the client from one listener. It needs no mutex. */
final class EventQueue {
  /** Bounds a listener's backlog. Losses may fill twice that. */
  static final int MAX_QUEUED_EVENTS = 1 << 16;

  /** Lets many events share one wake-up. */
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ClientListener listener;
  private final BlockingQueue<ClientEvent> events = new LinkedBlockingQueue<>();
  private final AtomicLong droppedCount = new AtomicLong();
  private final Thread thread = Scheduler.createThread("telemetry", this::deliverEvents);
  private volatile boolean isIdle;
  private volatile boolean isClosed;
  private volatile boolean hasLoggedFailure;

  EventQueue(ClientListener listener) {
    this.listener = listener;
    thread.start();
  }

  Object captureContext() {
    try {
      return listener.captureContext();
    } catch (Throwable error) {
      logFailure(error);
      return null;
    }
  }

  /** Never waits for the listener. */
  void postEvent(ClientEvent event) {
    if (events.size() >= (event.kind() == Kind.LOSS ? 2 : 1) * MAX_QUEUED_EVENTS) {
      droppedCount.incrementAndGet();
      return;
    }
    events.add(event);
    if (isIdle) {
      isIdle = false;
      LockSupport.unpark(thread);
    }
  }

  /** Lets the thread end after the queued events, and waits for that until {@code deadline}. */
  void close(long deadline) throws InterruptedException {
    isClosed = true;
    LockSupport.unpark(thread);
    TimeUnit.MILLISECONDS.timedJoin(thread, deadline - BootClock.now());
  }

  private void deliverEvents() {
    while (!isClosed || !events.isEmpty()) {
      isIdle = true;
      if (events.isEmpty() && !isClosed) {
        LockSupport.park();
      }
      isIdle = false;
      if (!isClosed) {
        LockSupport.parkNanos(BATCH_DELAY_NANOS);
      }
      for (ClientEvent event = events.poll(); event != null; event = events.poll()) {
        callListener(event);
        if (droppedCount.get() > 0) {
          long count = droppedCount.getAndSet(0);
          callListener(Telemetry.createEvent(Kind.OVERFLOW, "", Duration.ZERO, count));
        }
      }
      Thread.interrupted(); // With the status that a listener has set, park would not wait.
    }
  }

  private void callListener(ClientEvent event) {
    try {
      listener.handleEvent(event);
    } catch (Throwable error) {
      logFailure(error);
    }
  }

  private void logFailure(Throwable error) {
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      ErrorLog.logError("A client's listener has failed; later failures are not logged", error);
    }
  }
}
