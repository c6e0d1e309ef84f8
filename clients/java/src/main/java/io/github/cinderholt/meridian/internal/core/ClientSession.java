package io.github.cinderholt.meridian.internal.core;

import com.google.protobuf.ByteString;
import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.SessionOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;

/** A session and its namespace sessions. The methods of {@link Session} take the mutex. */
public final class ClientSession implements Session {
  private static final long MIN_TTL_MS = 1000;

  /** Whether the cluster has accepted the session's TTL, or its elector has been a spare. */
  private boolean mayReduceTtl;

  private final ClientState client;
  private final Scheduler scheduler;
  private SessionOptions sessionOptions;
  private final Map<String, NamespaceSession> namespaceSessions = new HashMap<>();
  private Outcome<Void> closure;

  public ClientSession(ClientState client, SessionOptions options) {
    client.checkOpen();
    this.client = client;
    scheduler = client.getChannel().getScheduler();
    sessionOptions = Objects.requireNonNull(options, "options");
  }

  @Override
  public Grant acquire(List<String> paths, CallOptions options) throws InterruptedException {
    return startAcquisition(paths, true, ByteString.EMPTY, options).await();
  }

  @Override
  public CompletableFuture<Grant> acquireAsync(List<String> paths, CallOptions options) {
    return startAcquisition(paths, true, ByteString.EMPTY, options).toFuture();
  }

  @Override
  public Optional<Grant> tryAcquire(List<String> paths, CallOptions options)
      throws InterruptedException {
    return startAttempt(paths, options).await();
  }

  @Override
  public CompletableFuture<Optional<Grant>> tryAcquireAsync(
      List<String> paths, CallOptions options) {
    return startAttempt(paths, options).toFuture();
  }

  @Override
  public Grant campaign(String path, byte[] value, CallOptions options)
      throws InterruptedException {
    return startCampaign(path, value, options).await();
  }

  @Override
  public CompletableFuture<Grant> campaignAsync(String path, byte[] value, CallOptions options) {
    return startCampaign(path, value, options).toFuture();
  }

  @Override
  public void close() {
    scheduler.callLocked(this::startClose).awaitUnlessInterrupted();
  }

  private Outcome<Grant> startCampaign(String path, byte[] value, CallOptions options) {
    Arguments.check(
        !options.shared() && options.permits() == 0,
        "a campaign is exclusive, so options must have neither shared nor permits");
    return startAcquisition(List.of(path), true, Arguments.copyValue(value), options);
  }

  /** Starts an elector's acquisition. The result's value is a {@link HeldGrant}. */
  public Outcome<Grant> startElection(String path, ByteString value) {
    CallOptions options = CallOptions.DEFAULT.withWaitForAvailability();
    return startAcquisition(List.of(path), true, value, options, createObservation(false));
  }

  private Observation createObservation(boolean capturesContext) {
    return client.getChannel().getTelemetry().createObservation(capturesContext);
  }

  /** The caller must not hold the mutex. */
  private Outcome<Grant> startAcquisition(
      List<String> paths, boolean wait, ByteString value, CallOptions options) {
    return startAcquisition(paths, wait, value, options, createObservation(true));
  }

  /** Takes the mutex. */
  private Outcome<Grant> startAcquisition(
      List<String> paths,
      boolean wait,
      ByteString value,
      CallOptions options,
      Observation observation) {
    if (options.timeout() != null && options.timeout().compareTo(Duration.ZERO) <= 0) {
      return scheduler.callLocked(() -> startWithoutWait(paths, wait, value, options, observation));
    }
    LockNames names = LockNames.parsePaths(paths);
    Arguments.check(
        options.permits() == 0 || paths.size() == 1,
        "a permit must have one path, not %s",
        paths.size());
    int minHoldMs = Arguments.encodeMinHold(options.minHold());
    return scheduler.callLocked(
        () -> {
          client.checkAdmission();
          if (observation != null) {
            observation.start(names.namespace(), paths);
          }
          return new Acquisition(this, names, options, observation)
              .start(wait, value, minHoldMs)
              .limitTime(options.timeout());
        });
  }

  /** Like {@link #close}, for callers that hold the mutex. */
  public Outcome<Void> startClose() {
    if (closure == null) {
      closure = new Outcome<>(scheduler);
      List<Outcome<Void>> parts =
          List.copyOf(namespaceSessions.values()).stream()
              .map(this::closeNamespaceSession)
              .toList();
      Outcome.combine(scheduler, parts).addListener((value, error) -> closure.settle(error));
    }
    return closure;
  }

  /** Ends the session's grants without freeing their locks, which the server then expires. */
  public void abandonGrants(MeridianException cause) {
    List.copyOf(namespaceSessions.values())
        .forEach(namespaceSession -> namespaceSession.abandon(cause));
  }

  /** Returns the ID of the namespace session for {@code namespace}, or 0 if there is none. */
  public long findSessionId(String namespace) {
    NamespaceSession namespaceSession = namespaceSessions.get(namespace);
    return namespaceSession == null ? 0 : namespaceSession.sessionId;
  }

  boolean isClosed() {
    return closure != null;
  }

  /**
   * Returns the current namespace session for {@code namespace}, or a new one, or throws CLOSED.
   */
  NamespaceSession getNamespaceSession(String namespace) {
    if (isClosed()) {
      throw createClosedError();
    }
    client.checkOpen();
    if (namespaceSessions.containsKey(namespace)) {
      namespaceSessions.get(namespace).checkDeadline();
    }
    return namespaceSessions.computeIfAbsent(namespace, this::createNamespaceSession);
  }

  public void allowTtlReduction() {
    mayReduceTtl = true;
  }

  /** If {@code mayReduceTtl}, restarts the acquisitions with maxTtlMs. Release 0.7.0 reports 0. */
  void reduceTtl(NamespaceSession rejected, long maxTtlMs) {
    if (mayReduceTtl && rejected.ttlMs > MIN_TTL_MS) {
      SessionOptions original = sessionOptions;
      long ttlMs = maxTtlMs > 0 && maxTtlMs < rejected.ttlMs ? maxTtlMs : rejected.ttlMs * 4 / 5;
      sessionOptions = original.withTtl(Duration.ofMillis(Math.max(ttlMs, MIN_TTL_MS)));
      try {
        rejected.expire("the session's TTL was rejected");
      } finally {
        sessionOptions = original;
      }
    }
  }

  void removeNamespaceSession(NamespaceSession namespaceSession) {
    namespaceSessions.remove(namespaceSession.namespace, namespaceSession);
    if (namespaceSessions.isEmpty()) {
      client.activeSessions.remove(this);
    }
  }

  private static MeridianException createClosedError() {
    return new MeridianException(Code.CLOSED, "the session is closed");
  }

  private NamespaceSession createNamespaceSession(String namespace) {
    NamespaceSession namespaceSession =
        new NamespaceSession(client, this, namespace, sessionOptions);
    client.renewer.namespaceSessions.put(namespaceSession.sessionId, namespaceSession);
    client.activeSessions.add(this);
    return namespaceSession;
  }

  /** Makes one attempt, because no response could arrive within the timeout of {@code options}. */
  private Outcome<Grant> startWithoutWait(
      List<String> paths,
      boolean wait,
      ByteString value,
      CallOptions options,
      Observation observation) {
    CallOptions attemptOptions =
        new CallOptions(null, false, options.minHold(), options.shared(), options.permits());
    Outcome<Grant> attempt = startAcquisition(paths, false, value, attemptOptions, observation);
    Outcome<Grant> result = new Outcome<>(scheduler, attempt::withdraw);
    attempt.addListener(
        (grant, error) -> {
          if (error == null) {
            result.succeed(grant);
          } else if (wait && error.getCode() == Code.LOCKED) {
            String detail = "the lock is taken, and the timeout permits no wait";
            result.settle(new MeridianException(Code.TIMEOUT, detail));
          } else {
            result.settle(error);
          }
        });
    return result;
  }

  private Outcome<Optional<Grant>> startAttempt(List<String> paths, CallOptions options) {
    Observation observation = createObservation(true);
    return scheduler.callLocked(
        () -> toOptional(startAcquisition(paths, false, ByteString.EMPTY, options, observation)));
  }

  private Outcome<Optional<Grant>> toOptional(Outcome<Grant> acquisition) {
    Outcome<Optional<Grant>> result = new Outcome<>(scheduler, acquisition::withdraw);
    acquisition.addListener(
        (grant, error) -> {
          if (error == null || error.getCode() == Code.LOCKED) {
            result.succeed(Optional.ofNullable(grant));
          } else {
            result.settle(error);
          }
        });
    return result;
  }

  private Outcome<Void> closeNamespaceSession(NamespaceSession namespaceSession) {
    MeridianException cause = createClosedError();
    List<Outcome<Void>> delays =
        namespaceSession.dependents.stream()
            .flatMap(dependent -> dependent.startCloseDelay().stream())
            .toList();
    delays.forEach(client::addCloseDelay);
    namespaceSession.notifyDependents(dependent -> dependent.handleSessionClose(cause));
    Outcome<Void> result = new Outcome<>(scheduler);
    Cleanup cleanup =
        new Cleanup(
            namespaceSession, Request.newBuilder().setOperation(Operation.OPERATION_CLOSE_SESSION));
    cleanup.outcome.addListener(
        (value, error) -> {
          if (error == null) {
            namespaceSession.end(cause);
          }
          // A namespace session that is unconfirmed or has ended holds no lock for the caller.
          result.settle(
              namespaceSession.getIncarnation() != 0 && namespaceSession.getEndCause() == null
                  ? error
                  : null);
        });
    if (!namespaceSession.hasSentCommand()) {
      namespaceSession.end(cause);
    }
    if (!delays.isEmpty()) {
      // Without a dependent, the namespace session could end as idle, and send no close.
      namespaceSession.dependents.add(cleanup);
    }
    Outcome.combine(scheduler, delays).addListener((value, error) -> cleanup.start());
    return result;
  }
}
