package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.SessionOptions;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import meridian.v1.Wire.Attach;
import meridian.v1.Wire.ErrorReason;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.ProcessName;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/**
 * A session's state in one namespace. It implements the sections Namespace sessions and Deadlines
 * of docs/design/protocol.md.
 */
final class NamespaceSession {
  /**
   * A namespace session ends this long before its deadline, to absorb the clock's resolution and
   * timer latency.
   */
  static final long EXPIRY_MARGIN_MS = BootClock.RESOLUTION_MS + 20;

  private static final long MIN_REMOTE_ROUND_TRIP_MS = 50;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Set<Status> STATUSES_WITH_VALIDITY =
      Set.of(Status.STATUS_OK, Status.STATUS_QUEUED, Status.STATUS_LOCKED, Status.STATUS_NOT_HELD);
  private static final long NEVER = Long.MAX_VALUE;

  /** A grant or an unfinished command. */
  interface Dependent {
    void handleNamespaceSessionEnd(MeridianException cause);

    /** Runs before CLOSE_SESSION is sent. */
    default void handleSessionClose(MeridianException cause) {}

    /** Returns an outcome that must complete before CLOSE_SESSION is sent. */
    default Optional<Outcome<Void>> startCloseDelay() {
      return Optional.empty();
    }
  }

  final long sessionId = RANDOM.nextLong() | 1;
  final Channel channel;
  final String namespace;
  final long ttlMs;
  final Set<Dependent> dependents = new LinkedHashSet<>();

  /** The acquisitions that may be in a queue, by acquire ID. */
  final Map<Long, Acquisition> waiters = new LinkedHashMap<>();

  /** The cleanups that found the owner unavailable. Only the first retries. */
  final Set<Call> deferredCleanups = new LinkedHashSet<>();

  /**
   * The cleanups to send again after a successful renewal, which would otherwise keep their locks
   * held.
   */
  final Set<Call> rejectedCleanups = new LinkedHashSet<>();

  /**
   * The unanswered CANCELs of acquisitions with a minimum hold, which an earlier CLOSE_SESSION
   * would keep.
   */
  final Set<Call> holdCancellations = new LinkedHashSet<>();

  /** The CLOSE_SESSION that waits for them, or null. */
  Cleanup waitingClose;

  /**
   * Until this instant, new acquisitions get throttleCause locally, so that they do not delay
   * renewals.
   */
  long throttledUntil;

  MeridianException throttleCause;

  /** Whether it ended with a grant, or with a command other than a waiting acquisition. */
  boolean hasLostLocks;

  private final ClientSession session;
  private final Renewer renewer;
  private final Attach attach;
  private boolean releaseOnExit;
  private long incarnation;
  private volatile MeridianException endCause;

  /** The deadline less the margin. Before confirmation it is provisional, and covers no grant. */
  private volatile long endsAt = NEVER;

  /** {@link #endsAt} without the time that {@link EndStages} has reserved. */
  private long abandonAt;

  final EndStages endStages = new EndStages();
  private long renewAt = NEVER;
  private long extendedAt = BootClock.now();
  private long notificationCount;
  private long minRoundTripMs = Long.MAX_VALUE;
  private Scheduler.Timer timer;
  private final GapRepair gapRepair;

  NamespaceSession(
      ClientState client, ClientSession session, String namespace, SessionOptions options) {
    this.session = session;
    this.namespace = namespace;
    channel = client.getChannel();
    renewer = client.renewer;
    gapRepair = new GapRepair(channel, waiters);
    ttlMs = options.ttl().toMillis();
    releaseOnExit = options.releaseOnExit();
    attach =
        Attach.newBuilder()
            .setNonce(RANDOM.nextLong())
            .setTtlMs((int) ttlMs)
            .setLabel(options.label())
            .build();
    scheduleMaintenance();
  }

  /** Returns 0 until a response confirms the namespace session. */
  long getIncarnation() {
    return incarnation;
  }

  /** Returns null until the namespace session has ended. */
  MeridianException getEndCause() {
    return endCause;
  }

  boolean hasSentCommand() {
    return endsAt != NEVER;
  }

  /** Returns whether a new grant might end before its first renewal. */
  boolean isNearlyExpired(Response response) {
    return getRemainingMs() < getValidityMs(response) / Renewer.RENEWALS_PER_TTL;
  }

  long getRemainingMs() {
    return Math.max(0, endsAt - BootClock.now());
  }

  /**
   * Reads the clock, ends the namespace session if no time is left, and returns whether it is still
   * valid.
   */
  boolean checkDeadline() {
    if (getRemainingMs() == 0) {
      expire(
          endStages.isLeaseTooShort()
              ? "the session's validity has fallen: " + endStages.describeLimit()
              : "the session was not renewed before its deadline");
    }
    return endCause == null;
  }

  void expire(String detail) {
    if (endCause == null) {
      end(new MeridianException(Code.LOCK_LOST, detail));
    }
  }

  /**
   * Ends the namespace session without closing it: the application may rely on the deadline while
   * it stops.
   */
  void end(MeridianException cause) {
    if (endCause != null) {
      return;
    }
    endCause = cause;
    hasLostLocks = incarnation != 0 && dependents.size() > waiters.size();
    finishEnd();
  }

  /** Like {@link #end}, but a host agent keeps its binding: an exit proves the work's end. */
  void abandon(MeridianException cause) {
    releaseOnExit = false;
    end(cause);
  }

  /** It is idempotent, and the renewer keeps the namespace session until it has succeeded. */
  void finishEnd() {
    sendBinding();
    boolean isPastDeadline = getRemainingMs() == 0 && !BootClock.mayBeAhead();
    if (incarnation != 0 && !dependents.isEmpty() && isPastDeadline) {
      // Renewals whose responses have not arrived must not prolong the locks.
      Request.Builder request =
          Request.newBuilder().setOperation(Operation.OPERATION_ABANDON_SESSION);
      request.setNamespace(namespace).setSessionId(sessionId).setIncarnation(incarnation);
      long reservedMs = abandonAt - BootClock.now();
      if (reservedMs > 0) { // The server would take the early end for the deadline.
        channel.getScheduler().schedule(reservedMs, () -> channel.sendRequest(request, null));
      } else {
        channel.sendRequest(request, null);
      }
    }
    Scheduler.Timer.cancel(timer);
    session.removeNamespaceSession(this);
    notifyDependents(dependent -> dependent.handleNamespaceSessionEnd(endCause));
    renewer.namespaceSessions.remove(sessionId);
  }

  void notifyDependents(Consumer<Dependent> notification) {
    for (Dependent dependent : List.copyOf(dependents)) {
      if (dependents.contains(dependent)) {
        notification.accept(dependent);
      }
    }
  }

  /** Sets the fields that make {@code request} a command of this namespace session. */
  Request.Builder addressRequest(Request.Builder request) {
    long now = BootClock.now();
    renewer.recordCommand(now);
    if (!hasSentCommand()) {
      endsAt = now + ttlMs - EXPIRY_MARGIN_MS;
      sendBinding();
    }
    request.setNamespace(namespace).setSessionId(sessionId).setIncarnation(incarnation);
    return incarnation == 0 ? request.setAttach(channel.dateAttach(attach)) : request.clearAttach();
  }

  /**
   * Tells a host agent to close the namespace session once this process has exited, or no longer to
   * if it has ended.
   */
  void sendBinding() {
    ProcessName process = channel.getProcessName();
    if (releaseOnExit && process != null && hasSentCommand()) {
      Request.Builder request =
          Request.newBuilder()
              .setOperation(Operation.OPERATION_BIND_SESSION)
              .setNamespace(namespace)
              .setSessionId(sessionId);
      if (endCause == null) {
        request.setProcess(process.toBuilder().setIsSoleWorker(true)).setAttach(attach);
      }
      channel.sendRequest(request, null);
    }
  }

  /** Commands that were sent with attach can create several incarnations in turn. */
  boolean hasEarlierIncarnation(Response response) {
    return response.getIncarnation() != 0
        && Long.compareUnsigned(response.getIncarnation(), incarnation) < 0;
  }

  /** Applies the response to a session command. */
  void applyResponse(Response response, long sentAt) {
    if (response.getStatus() == Status.STATUS_SESSION_EXPIRED || Call.isForeignSession(response)) {
      expire("the session has expired or was revoked");
    }
    boolean hasValidity = STATUSES_WITH_VALIDITY.contains(response.getStatus());
    boolean isConfirmation = incarnation == 0;
    if (isConfirmation) {
      if (Call.getErrorReason(response) == ErrorReason.ERROR_REASON_TTL_TOO_LONG) {
        session.reduceTtl(this, Integer.toUnsignedLong(response.getMaxTtlMs()));
      }
      if (!hasValidity) {
        return;
      }
      session.allowTtlReduction();
      incarnation = response.getIncarnation();
      endsAt = 0; // The provisional deadline ignored the delegation lease.
    }
    if (checkIncarnation(response) && hasValidity) {
      extendDeadline(sentAt, response);
      if (isConfirmation) {
        // The validity has run since the request, whose response may have waited for a secondary.
        long maxDelayMs = Math.max(sentAt + ttlMs / Renewer.RENEWALS_PER_TTL - BootClock.now(), 0);
        scheduleRenewal(Math.min(renewer.getRenewalDelayMs(this), maxDelayMs));
      }
    }
  }

  /** Applies this namespace session's element of {@code Response.renewals}. */
  void handleRenewal(long renewal, long sentAt, Response response) {
    if (renewal == 0) {
      expire("the session has expired or was revoked");
    }
    if (checkDeadline()) {
      extendDeadline(sentAt, response);
      recordNotifications(renewal - 1, 0);
      rejectedCleanups.forEach(Call::transmit);
      rejectedCleanups.clear();
    }
  }

  /** Uses the shortest round trip of any request, so that an overload causes no more renewals. */
  boolean isRemote() {
    return minRoundTripMs >= MIN_REMOTE_ROUND_TRIP_MS;
  }

  /** Takes a grant, or answers a probe, which has no token. */
  void handleWaiterEvent(Response event) {
    boolean isConfirmed = incarnation != 0;
    if (!checkDeadline()
        || hasEarlierIncarnation(event)
        || isConfirmed && !checkIncarnation(event)) {
      return;
    }
    if (isConfirmed) {
      recordNotifications(event.getNotificationCount(), 1);
    }
    gapRepair.removeWaiter(event.getAcquireId());
    Acquisition waiter = waiters.get(event.getAcquireId());
    // An event has no validity, so an unconfirmed namespace session needs a response.
    if (waiter != null && isConfirmed && event.getToken() != 0) {
      waiter.acceptGrant(event);
    } else if (waiter != null) {
      waiter.transmit();
    }
  }

  /** Makes the next renewal happen within {@code delayMs}. */
  void scheduleRenewal(long delayMs) {
    if (incarnation != 0 && endCause == null) {
      renewAt = Math.min(renewAt, BootClock.now() + delayMs);
      scheduleMaintenance();
    }
  }

  /** Follows the answer QUEUED. */
  void recordWaiter() {
    if (renewAt > BootClock.now() + Renewer.MAX_WAITING_INTERVAL_MS) {
      scheduleRenewal(Renewer.MAX_WAITING_INTERVAL_MS);
    }
  }

  /** Ends or renews the namespace session if that is due. */
  void runMaintenance() {
    long now = BootClock.now();
    // An idle namespace session ends while its next command would still have time to be answered.
    if (dependents.isEmpty() && now - extendedAt >= ttlMs / Renewer.RENEWALS_PER_TTL) {
      expire("the session was idle");
    }
    if (!checkDeadline()) {
      return;
    }
    if (now >= renewAt) {
      renewAt = now + renewer.getRenewalDelayMs(this);
      if (!dependents.isEmpty() && !session.isClosed()) {
        renewer.enqueueRenewal(this);
      }
    }
    scheduleMaintenance();
  }

  private void scheduleMaintenance() {
    long delayMs = incarnation == 0 ? ttlMs / Renewer.RENEWALS_PER_TTL : renewAt - BootClock.now();
    Scheduler.Timer.cancel(timer);
    timer =
        channel.getScheduler().schedule(Math.min(delayMs, getRemainingMs()), this::runMaintenance);
  }

  private boolean checkIncarnation(Response response) {
    if (incarnation == 0
        || response.getIncarnation() != 0 && response.getIncarnation() != incarnation) {
      expire("the server has a different incarnation of the session");
    }
    return endCause == null;
  }

  private long getValidityMs(Response response) {
    return Math.min(Integer.toUnsignedLong(response.getValidityMs()), ttlMs);
  }

  private void extendDeadline(long sentAt, Response response) {
    extendedAt = Math.max(extendedAt, sentAt);
    minRoundTripMs = Math.min(minRoundTripMs, BootClock.now() - sentAt);
    long validityMs = getValidityMs(response);
    long reservedMs = endStages.getReservedMs(validityMs, BootClock.now() - sentAt);
    abandonAt = Math.max(abandonAt, sentAt + validityMs - EXPIRY_MARGIN_MS);
    if (!endStages.isLeaseTooShort()) {
      endsAt = Math.max(endsAt, sentAt + validityMs - EXPIRY_MARGIN_MS - reservedMs);
    }
  }

  /**
   * Takes the server's count from a message that delivers {@code deliveredCount} notifications, and
   * repairs any gap.
   */
  private void recordNotifications(long count, long deliveredCount) {
    if (count > notificationCount + deliveredCount) {
      gapRepair.recordGap();
    }
    notificationCount = Math.max(notificationCount, count);
  }
}
