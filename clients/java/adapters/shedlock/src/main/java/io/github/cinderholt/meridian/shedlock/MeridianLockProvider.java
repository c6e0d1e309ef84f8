package io.github.cinderholt.meridian.shedlock;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.locks.internal.Hold;
import io.github.cinderholt.meridian.locks.internal.Interrupts;
import io.github.cinderholt.meridian.locks.internal.LockSource;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import net.javacrumbs.shedlock.core.AbstractSimpleLock;
import net.javacrumbs.shedlock.core.ClockProvider;
import net.javacrumbs.shedlock.core.ExtensibleLockProvider;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.support.LockException;

/**
 * Keeps a task's lock for as long as the task runs and its process lives. If the grant is about to
 * expire, the task's thread is interrupted. The service enforces {@code lockAtLeastFor}.
 */
public class MeridianLockProvider implements ExtensibleLockProvider, AutoCloseable {
  /** What happens to a task that is still running after {@code lockAtMostFor}. */
  public enum Overrun {
    /** It keeps the lock, so a task that hangs blocks all later runs. */
    KEEP_LOCK,
    /** It is interrupted, and loses the lock one stop timeout later, even if it still runs. */
    INTERRUPT_AND_RELEASE
  }

  private static final System.Logger LOGGER =
      System.getLogger(MeridianLockProvider.class.getName());

  private final LockSource source;
  private final Overrun overrun;
  private final PeriodMonitor periodMonitor = new PeriodMonitor();

  /** The locks of the running tasks, by name. One stays here after a loss, until its unlock. */
  private final ConcurrentMap<String, TaskLock> locks = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  /** Uses a stop timeout of 500 ms, and {@link Overrun#KEEP_LOCK}. */
  public MeridianLockProvider(Session session, String namespace) {
    this(session, namespace, LockSource.DEFAULT_STOP_TIMEOUT, Overrun.KEEP_LOCK);
  }

  /**
   * Fails with {@code INVALID_ARGUMENT} if {@code stopTimeout} exceeds half of a grant's validity.
   *
   * @param stopTimeout the time that a task needs to stop. It is interrupted that long before its
   *     grant's deadline
   */
  public MeridianLockProvider(
      Session session, String namespace, Duration stopTimeout, Overrun overrun) {
    this.overrun = Objects.requireNonNull(overrun, "overrun");
    source = new LockSource(session, namespace, stopTimeout);
  }

  /** Returns {@code namespace/name}, which identifies the task's lock to a fence. */
  public String getPath(String name) {
    return source.getPath(name);
  }

  /**
   * Returns the fencing token of the running task with that lock name. It reads the clock, and
   * throws a {@link MeridianException} once the task must stop.
   */
  public long getToken(String name) {
    TaskLock lock = locks.get(name);
    if (lock == null) {
      throw new MeridianException(Code.NOT_HELD, "no running task has the lock " + getPath(name));
    }
    return lock.hold.getToken();
  }

  @Override
  public Optional<SimpleLock> lock(LockConfiguration configuration) {
    String name = configuration.getName();
    Duration minHold = configuration.getLockAtLeastFor();
    periodMonitor
        .recordAttempt(name, minHold, System.nanoTime())
        .ifPresent(warning -> LOGGER.log(Level.WARNING, warning));
    // A task that has lost its lock may still run here, and must not read its successor's token.
    if (isClosed || locks.containsKey(name)) {
      return Optional.empty();
    }
    long minHoldEnd = System.nanoTime() + minHold.toNanos();
    Optional<Hold> hold;
    try {
      hold = Interrupts.callUninterruptibly(() -> source.tryAcquire(getPath(name), minHold));
    } catch (MeridianException error) {
      throw new LockException("cannot lock " + name + ": " + error.getMessage(), error);
    }
    if (hold.isEmpty()) {
      return Optional.empty();
    }
    // Meanwhile, another host may have run the task and its minimum hold may have ended.
    if (!minHold.isZero() && System.nanoTime() - minHoldEnd > 0) {
      hold.get().detachThread();
      hold.get().scheduleRelease(Duration.ZERO);
      throw new LockException(
          "cannot lock %s: the attempt outlasted lockAtLeastFor (%s), so the task may have run"
              .formatted(name, minHold));
    }
    TaskLock lock = new TaskLock(configuration, hold.get(), minHoldEnd, minHoldEnd);
    // In this order, a concurrent close either waits for the lock or prevents it.
    if (locks.putIfAbsent(name, lock) != null || isClosed) {
      lock.cancelOverrunTimer();
      lock.hold.detachThread();
      lock.hold.release();
      locks.remove(name, lock);
      return Optional.empty();
    }
    return Optional.of(lock);
  }

  /**
   * Skips all later runs, and waits for each running task until its {@code lockAtMostFor}. Spring
   * calls this before it closes the client, which would interrupt them.
   */
  @Override
  public void close() {
    isClosed = true;
    locks.values().forEach(TaskLock::waitForTask);
  }

  private final class TaskLock extends AbstractSimpleLock {
    private final Hold hold;

    // Both are readings of System.nanoTime. The service cannot prolong a minimum hold, so the grant
    // is kept until extensionEnd if that is later.
    private final long minHoldEnd;
    private final long extensionEnd;

    /** Null with {@link Overrun#KEEP_LOCK}. */
    private final Future<?> overrunTimer;

    TaskLock(LockConfiguration configuration, Hold hold, long minHoldEnd, long extensionEnd) {
      super(configuration);
      this.hold = hold;
      this.minHoldEnd = minHoldEnd;
      this.extensionEnd = extensionEnd;
      overrunTimer =
          overrun == Overrun.KEEP_LOCK
              ? null
              : Hold.schedule(configuration.getLockAtMostFor(), this::stopOverrun);
    }

    @Override
    protected void doUnlock() {
      cancelOverrunTimer();
      MeridianException stopCause = hold.detachThread();
      long delayNanos = extensionEnd - minHoldEnd > 0 ? extensionEnd - System.nanoTime() : 0;
      if (stopCause != null || delayNanos > 0) {
        hold.scheduleRelease(Duration.ofNanos(delayNanos));
      } else {
        hold.release();
      }
      locks.remove(lockConfiguration.getName(), this);
      if (stopCause != null) {
        throw new LockException("the task was interrupted: " + stopCause.getMessage(), stopCause);
      }
    }

    @Override
    protected Optional<SimpleLock> doExtend(LockConfiguration extended) {
      cancelOverrunTimer();
      long requestedEnd = System.nanoTime() + extended.getLockAtLeastFor().toNanos();
      long laterEnd = requestedEnd - extensionEnd > 0 ? requestedEnd : extensionEnd;
      TaskLock replacement = new TaskLock(extended, hold, minHoldEnd, laterEnd);
      locks.replace(extended.getName(), this, replacement);
      return Optional.of(replacement);
    }

    /** The inherited method invalidates this lock even if it fails, and so prevents the unlock. */
    @Override
    public Optional<SimpleLock> extend(Duration lockAtMostFor, Duration lockAtLeastFor) {
      return hold.getStopCause() == null
          ? super.extend(lockAtMostFor, lockAtLeastFor)
          : Optional.empty();
    }

    private void waitForTask() {
      hold.waitForWork(
          Duration.between(ClockProvider.now(), lockConfiguration.getLockAtMostUntil()));
    }

    private void cancelOverrunTimer() {
      if (overrunTimer != null) {
        overrunTimer.cancel(false);
      }
    }

    private void stopOverrun() {
      String detail = "lockAtMostFor (" + lockConfiguration.getLockAtMostFor() + ") has elapsed";
      hold.stop(new MeridianException(Code.LOCK_LOST, detail));
      hold.scheduleRelease(hold.getStopTimeout());
    }
  }
}
