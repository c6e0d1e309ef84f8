package io.github.cinderholt.meridian;

import io.github.cinderholt.meridian.internal.ConnectedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to a cluster. It reconnects and fails over by itself, without losing locks or
 * watches.
 *
 * <p>All of its objects are safe for concurrent use. Calls fail with {@link MeridianException}.
 * Stages that depend on a returned future may block without delaying renewals.
 */
public interface MeridianClient extends AutoCloseable {
  /** Connects with {@link ClientConfig#fromEnvironment}. */
  static MeridianClient connect() throws InterruptedException {
    return connect(ClientConfig.fromEnvironment());
  }

  /**
   * Returns once one endpoint has answered, or fails with {@code UNAVAILABLE} and the cause for
   * each.
   */
  static MeridianClient connect(ClientConfig config) throws InterruptedException {
    return connect(config, CallOptions.DEFAULT);
  }

  static MeridianClient connect(ClientConfig config, CallOptions options)
      throws InterruptedException {
    return ConnectedClient.connect(config, options);
  }

  default Session createSession() {
    return createSession(SessionOptions.DEFAULT);
  }

  /** Returns a session, which sends nothing until its first acquisition. */
  Session createSession(SessionOptions options);

  default LockState get(String path) throws InterruptedException {
    return get(path, CallOptions.DEFAULT);
  }

  /** Returns the state of a lock or an election. The read is linearizable. */
  LockState get(String path, CallOptions options) throws InterruptedException;

  /** Like {@link #get(String, CallOptions)}, without blocking. */
  CompletableFuture<LockState> getAsync(String path, CallOptions options);

  /**
   * Returns how long the grant of {@code path} under {@code token} cannot expire, or fails with
   * {@code NOT_HELD}. The grant must have the mode in {@code options}, by default exclusive.
   */
  Duration validateToken(String path, long token, CallOptions options) throws InterruptedException;

  /** Like {@link #validateToken}, without blocking. */
  CompletableFuture<Duration> validateTokenAsync(String path, long token, CallOptions options);

  /** Like {@link #validateToken} for one of {@code permitCount} permits, with its slot. */
  PermitValidity validatePermit(String path, long token, int permitCount, CallOptions options)
      throws InterruptedException;

  /**
   * Lists the held locks whose names start with {@code prefix}. {@code options} apply to each page.
   */
  Listing<LockState> listLocks(String namespace, String prefix, CallOptions options);

  /** Like {@link #listLocks}, for every holder of those locks. */
  Listing<HolderState> listHolders(String namespace, String prefix, CallOptions options);

  /**
   * Lists past and present grants, and the gaps, oldest first. Unlike other listings, it outlasts a
   * change of leader, and {@code FAILED_PRECONDITION} means that the namespace has no history.
   */
  Listing<HistoryRecord> listHistory(HistoryQuery query, CallOptions options);

  /** Follows the events after {@code cursor}, which is empty for the start of the history. */
  HistoryFollower followHistory(HistoryQuery query, String cursor, CallOptions options);

  /** Like {@link #listLocks}, for the waiters of those locks. */
  Listing<WaiterState> listWaiters(String namespace, String prefix, CallOptions options);

  /** Like {@link #listLocks}, for the sessions whose labels start with {@code prefix}. */
  Listing<SessionState> listSessions(String namespace, String prefix, CallOptions options);

  /**
   * Observes {@code namespace} for {@code interval}, at most a minute. FAILED_PRECONDITION means
   * that the leader or owner changed meanwhile. The timeout applies to each request.
   */
  ContentionReport measureContention(String namespace, Duration interval, CallOptions options)
      throws InterruptedException;

  default Watch<LockState> watch(String path) {
    return watch(path, CallOptions.DEFAULT);
  }

  /**
   * Delivers the current state, then each change of holders or value. {@code options} apply until
   * the first state.
   */
  Watch<LockState> watch(String path, CallOptions options);

  default Watch<PrefixUpdate> watchPrefix(String pathPrefix) {
    return watchPrefix(pathPrefix, CallOptions.DEFAULT);
  }

  /**
   * Delivers the held locks whose paths start with {@code pathPrefix}, in pages, and then their
   * changes.
   */
  Watch<PrefixUpdate> watchPrefix(String pathPrefix, CallOptions options);

  /**
   * Joins an election set, waiting through outages, and calls {@code handler} on a new thread for
   * each election that is assigned to this instance.
   */
  Elector startElector(ElectorConfig config, Campaign.Handler handler) throws InterruptedException;

  /** Like {@link #startElector(ElectorConfig, Campaign.Handler)}, without campaign threads. */
  Elector startElector(ElectorConfig config, ElectionListener listener) throws InterruptedException;

  /**
   * Makes {@code listener} receive the client's events, except those of acquisitions that have
   * already started. {@link #close} waits up to 1 s more for it to handle the remaining ones.
   */
  void addListener(ClientListener listener);

  /**
   * Closes every session and elector, and then the connection, within 2 s. After a failure, the
   * remaining locks expire.
   */
  @Override
  void close();
}
