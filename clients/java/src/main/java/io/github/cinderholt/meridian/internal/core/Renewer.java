package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import meridian.v1.Wire.Event;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/** Renews a client's namespace sessions in batches, and routes events to them. */
final class Renewer implements Channel.Listener {
  static final int RENEWALS_PER_TTL = 5;
  private static final int ALIGNED_TIMES_PER_INTERVAL = 20;
  private static final int RETRIES_PER_TTL = 20;
  private static final long MAX_RETRY_DELAY_MS = 500;

  /** Leaves a remote owner time for the round trips before and after an interruption. */
  private static final int REMOTE_RENEWALS_PER_TTL = 8;

  /** What a nearer owner needs: two round trips, the least interval and a deadline's margin. */
  private static final long LOCAL_RESUMPTION_TIME_MS = 200;

  /** Bounds the time until a waiter learns that it has missed an event. */
  static final long MAX_WAITING_INTERVAL_MS = 2000;

  private static final int MAX_SESSIONS_PER_RENEWAL = 8192;
  private static final long MIN_RENEWAL_INTERVAL_MS = 50;
  private static final long SUSPEND_CHECK_INTERVAL_MS = 250;
  private static final long MIN_DETECTED_SUSPEND_MS = 5;

  /** How long a due renewal waits to share a request with others. */
  private static final long BATCH_WINDOW_MS = 2;

  /** Those that have not ended, by session ID. */
  final Map<Long, NamespaceSession> namespaceSessions = new HashMap<>();

  private final Channel channel;
  private final Scheduler scheduler;
  private final Map<String, List<NamespaceSession>> dueByNamespace = new HashMap<>();
  private final double phase = ThreadLocalRandom.current().nextDouble();
  private long lastCommandAt;
  private Scheduler.Timer suspendTimer;

  Renewer(Channel channel) {
    this.channel = channel;
    scheduler = channel.getScheduler();
    channel.addListener(this);
  }

  void close(MeridianException cause) {
    Scheduler.Timer.cancel(suspendTimer);
    List.copyOf(namespaceSessions.values())
        .forEach(namespaceSession -> namespaceSession.abandon(cause));
  }

  /** Ends all namespace sessions, whose state may be inconsistent, and forgets the timers. */
  void reset(MeridianException cause) {
    Scheduler.Timer.cancel(suspendTimer);
    suspendTimer = null;
    dueByNamespace.clear();
    for (NamespaceSession namespaceSession : List.copyOf(namespaceSessions.values())) {
      if (namespaceSession.getEndCause() == null) {
        namespaceSession.abandon(cause);
      } else {
        namespaceSession.finishEnd();
      }
    }
  }

  void recordCommand(long now) {
    lastCommandAt = now;
  }

  /**
   * Returns the time until the next periodic renewal, or a third of the remaining validity if that
   * is shorter.
   */
  long getRenewalDelayMs(NamespaceSession namespaceSession) {
    long now = BootClock.now();
    long intervalMs = namespaceSession.ttlMs / REMOTE_RENEWALS_PER_TTL;
    if (!namespaceSession.isRemote()) {
      long longestMs = namespaceSession.ttlMs / RENEWALS_PER_TTL;
      long marginMs = longestMs / ALIGNED_TIMES_PER_INTERVAL + LOCAL_RESUMPTION_TIME_MS;
      intervalMs = Math.max(intervalMs, longestMs - marginMs);
    }
    if (!namespaceSession.waiters.isEmpty()) {
      intervalMs = Math.min(intervalMs, MAX_WAITING_INTERVAL_MS);
    }
    long delayMs = intervalMs - (now + (long) (phase * intervalMs)) % intervalMs;
    if (now - lastCommandAt >= intervalMs) {
      // Quiet clients round up on the wall clock, so that they share one wake-up of a gateway.
      long stepMs = intervalMs / ALIGNED_TIMES_PER_INTERVAL;
      delayMs += Math.floorMod(-(System.currentTimeMillis() + delayMs), stepMs);
    }
    return Math.min(
        delayMs, Math.max(namespaceSession.getRemainingMs() / 3, MIN_RENEWAL_INTERVAL_MS));
  }

  void enqueueRenewal(NamespaceSession namespaceSession) {
    if (dueByNamespace.isEmpty()) {
      scheduler.schedule(BATCH_WINDOW_MS, this::sendDueRenewals);
    }
    dueByNamespace
        .computeIfAbsent(namespaceSession.namespace, key -> new ArrayList<>())
        .add(namespaceSession);
  }

  @Override
  public void handleConnect() {
    if (suspendTimer == null) {
      detectSuspend(readTimerLagMs());
    }
    for (NamespaceSession namespaceSession : namespaceSessions.values()) {
      namespaceSession.sendBinding();
      namespaceSession.scheduleRenewal(0);
    }
  }

  @Override
  public void handleEvent(Response event) {
    boolean isResync = event.getEvent() == Event.EVENT_RESYNC;
    NamespaceSession addressed = namespaceSessions.get(event.getSessionId());
    if (isResync && event.getAcquireId() == 0) {
      for (NamespaceSession namespaceSession : namespaceSessions.values()) {
        if (!namespaceSession.waiters.isEmpty()) {
          namespaceSession.scheduleRenewal(0);
        }
      }
    } else if (addressed != null && (isResync || event.getEvent() == Event.EVENT_GRANTED)) {
      addressed.handleWaiterEvent(event);
    }
  }

  private static long readTimerLagMs() {
    return BootClock.now() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Timers stop while the system is suspended, so they are set again afterwards. */
  private void detectSuspend(long handledLagMs) {
    long lagMs = readTimerLagMs();
    boolean wasSuspended = lagMs - handledLagMs > MIN_DETECTED_SUSPEND_MS;
    suspendTimer =
        scheduler.schedule(
            SUSPEND_CHECK_INTERVAL_MS, () -> detectSuspend(wasSuspended ? lagMs : handledLagMs));
    if (wasSuspended) {
      List.copyOf(namespaceSessions.values()).forEach(NamespaceSession::runMaintenance);
    }
  }

  private void sendDueRenewals() {
    dueByNamespace.forEach(channel.getTelemetry()::reportRenewal);
    for (List<NamespaceSession> due : dueByNamespace.values()) {
      for (int start = 0; start < due.size(); start += MAX_SESSIONS_PER_RENEWAL) {
        sendRenewal(due.subList(start, Math.min(due.size(), start + MAX_SESSIONS_PER_RENEWAL)));
      }
    }
    dueByNamespace.clear();
  }

  /**
   * A renewal is never sent again: later ones overlap it, and each response counts from its own
   * send time.
   */
  private void sendRenewal(List<NamespaceSession> batch) {
    Request.Builder request =
        Request.newBuilder()
            .setOperation(Operation.OPERATION_RENEW)
            .setNamespace(batch.get(0).namespace);
    long longestTtlMs = 0;
    for (NamespaceSession namespaceSession : batch) {
      request
          .addSessionIds(namespaceSession.sessionId)
          .addIncarnations(namespaceSession.getIncarnation());
      longestTtlMs = Math.max(longestTtlMs, namespaceSession.ttlMs);
    }
    // After the longest TTL, a response could extend no deadline.
    Scheduler.Timer timer =
        scheduler.schedule(longestTtlMs, () -> channel.removeHandler(request.getId()));
    channel.sendRequest(
        request,
        (response, sentAt) -> {
          channel.removeHandler(response.getId());
          Scheduler.Timer.cancel(timer);
          applyRenewals(batch, response, sentAt);
        });
  }

  private static void applyRenewals(List<NamespaceSession> batch, Response response, long sentAt) {
    double jitter = ThreadLocalRandom.current().nextDouble(0.5, 1);
    for (int index = 0; index < batch.size(); index++) {
      NamespaceSession namespaceSession = batch.get(index);
      if (response.getSessionsLost()) {
        namespaceSession.expire(response.getMessage());
      } else if (response.getStatus() == Status.STATUS_OK && index < response.getRenewalsCount()) {
        namespaceSession.handleRenewal(response.getRenewals(index), sentAt, response);
      } else {
        long retryDelayMs = Math.min(namespaceSession.ttlMs / RETRIES_PER_TTL, MAX_RETRY_DELAY_MS);
        namespaceSession.scheduleRenewal((long) (jitter * retryDelayMs));
      }
    }
  }
}
