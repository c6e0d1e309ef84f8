package io.github.cinderholt.meridian.internal;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Campaign;
import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.ClientListener;
import io.github.cinderholt.meridian.ContentionReport;
import io.github.cinderholt.meridian.ElectionListener;
import io.github.cinderholt.meridian.Elector;
import io.github.cinderholt.meridian.ElectorConfig;
import io.github.cinderholt.meridian.HistoryFollower;
import io.github.cinderholt.meridian.HistoryQuery;
import io.github.cinderholt.meridian.HistoryRecord;
import io.github.cinderholt.meridian.HolderState;
import io.github.cinderholt.meridian.Listing;
import io.github.cinderholt.meridian.LockState;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.PermitValidity;
import io.github.cinderholt.meridian.PrefixUpdate;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.SessionState;
import io.github.cinderholt.meridian.WaiterState;
import io.github.cinderholt.meridian.Watch;
import io.github.cinderholt.meridian.internal.core.Channel;
import io.github.cinderholt.meridian.internal.core.ClientSession;
import io.github.cinderholt.meridian.internal.core.ClientState;
import io.github.cinderholt.meridian.internal.core.ContentionReads;
import io.github.cinderholt.meridian.internal.core.LagMonitor;
import io.github.cinderholt.meridian.internal.core.LockWatch;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.HistoryReads;
import io.github.cinderholt.meridian.internal.core.PagedListing;
import io.github.cinderholt.meridian.internal.core.PrefixWatch;
import io.github.cinderholt.meridian.internal.core.Read;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import io.github.cinderholt.meridian.internal.core.Watchdog;
import io.github.cinderholt.meridian.internal.elector.SetMember;
import io.github.cinderholt.meridian.internal.link.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Joins the protocol's rules to a link. Every method takes the mutex. */
public final class ConnectedClient implements MeridianClient {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final ClientState state = new ClientState();
  private final Channel channel = state.getChannel();
  private final Scheduler scheduler = channel.getScheduler();
  private final LagMonitor lagMonitor = new LagMonitor(channel);
  private final Set<SetMember> electors = new HashSet<>();
  private final Watchdog watchdog = new Watchdog(scheduler, this::repairState);
  private final Link link;

  private ConnectedClient(ClientConfig config) {
    link = new Link(config, channel);
  }

  public static MeridianClient connect(ClientConfig config, CallOptions options)
      throws InterruptedException {
    ConnectedClient client = new ConnectedClient(config);
    try {
      client.watchdog.start();
      client.startCall(() -> client.link.connect(options)).await();
      return client;
    } catch (InterruptedException | RuntimeException error) {
      client.close();
      throw error;
    }
  }

  @Override
  public Session createSession(SessionOptions options) {
    return scheduler.callLocked(() -> new ClientSession(state, options));
  }

  @Override
  public LockState get(String path, CallOptions options) throws InterruptedException {
    return startCall(() -> Read.startGet(channel, path, options)).await();
  }

  @Override
  public CompletableFuture<LockState> getAsync(String path, CallOptions options) {
    return startCall(() -> Read.startGet(channel, path, options)).toFuture();
  }

  @Override
  public Duration validateToken(String path, long token, CallOptions options)
      throws InterruptedException {
    return startCall(() -> Read.startValidation(channel, path, token, options)).await();
  }

  @Override
  public CompletableFuture<Duration> validateTokenAsync(
      String path, long token, CallOptions options) {
    return startCall(() -> Read.startValidation(channel, path, token, options)).toFuture();
  }

  @Override
  public PermitValidity validatePermit(
      String path, long token, int permitCount, CallOptions options) throws InterruptedException {
    CallOptions permitOptions = options.withPermits(permitCount);
    return startCall(() -> Read.startPermitValidation(channel, path, token, permitOptions)).await();
  }

  @Override
  public Listing<HistoryRecord> listHistory(HistoryQuery query, CallOptions options) {
    return HistoryReads.listRecords(state, query, options);
  }

  @Override
  public HistoryFollower followHistory(HistoryQuery query, String cursor, CallOptions options) {
    return new HistoryReads(state, query, Objects.requireNonNull(cursor, "cursor"), options);
  }

  @Override
  public Listing<HolderState> listHolders(String namespace, String prefix, CallOptions options) {
    return new PagedListing<>(state, PagedListing.HOLDERS, namespace, prefix, options);
  }

  @Override
  public Listing<LockState> listLocks(String namespace, String prefix, CallOptions options) {
    return new PagedListing<>(state, PagedListing.LOCKS, namespace, prefix, options);
  }

  @Override
  public Listing<WaiterState> listWaiters(String namespace, String prefix, CallOptions options) {
    return new PagedListing<>(state, PagedListing.WAITERS, namespace, prefix, options);
  }

  @Override
  public Listing<SessionState> listSessions(String namespace, String prefix, CallOptions options) {
    return new PagedListing<>(state, PagedListing.SESSIONS, namespace, prefix, options);
  }

  @Override
  public ContentionReport measureContention(
      String namespace, Duration interval, CallOptions options) throws InterruptedException {
    return ContentionReads.measureContention(state, namespace, interval, options);
  }

  @Override
  public Watch<LockState> watch(String path, CallOptions options) {
    return startCall(() -> new LockWatch(lagMonitor, path).start(options));
  }

  @Override
  public Watch<PrefixUpdate> watchPrefix(String pathPrefix, CallOptions options) {
    return startCall(() -> new PrefixWatch(lagMonitor, pathPrefix).start(options));
  }

  @Override
  public Elector startElector(ElectorConfig config, Campaign.Handler handler)
      throws InterruptedException {
    scheduler.getWaker().startThread();
    return joinSet(() -> new SetMember(state, config, link.getRegion(), handler));
  }

  @Override
  public Elector startElector(ElectorConfig config, ElectionListener listener)
      throws InterruptedException {
    scheduler.getListeners().startThread();
    return joinSet(() -> new SetMember(state, config, link.getRegion(), listener));
  }

  @Override
  public void addListener(ClientListener listener) {
    channel.getTelemetry().addListener(listener);
  }

  @Override
  public void close() {
    try {
      scheduler.callLocked(this::startClose).awaitUninterruptibly();
    } finally {
      scheduler.runLocked(
          () -> {
            watchdog.stop();
            link.close();
            state.finishClose();
            scheduler.releaseThreads();
          });
      channel.getTelemetry().close();
    }
  }

  private void repairState(Throwable failure) {
    state.resetSessions(failure);
    List.copyOf(electors).forEach(SetMember::checkGrants);
    lagMonitor.restartTimer();
    link.reconnect(failure.toString());
  }

  private Elector joinSet(Supplier<SetMember> createElector) throws InterruptedException {
    return startCall(() -> addElector(createElector.get())).await();
  }

  private Outcome<Elector> addElector(SetMember elector) {
    Outcome<Elector> joined = elector.join();
    electors.add(elector);
    elector.getTermination().addListener((value, error) -> electors.remove(elector));
    return joined;
  }

  private Outcome<Void> startClose() {
    // An elector closes its own session, once its work has stopped.
    List<Outcome<Void>> closures =
        new ArrayList<>(electors.stream().map(SetMember::getTermination).toList());
    closures.addAll(state.startClose(electors.stream().map(SetMember::getSession).toList()));
    Outcome<Void> closure = Outcome.combine(scheduler, closures);
    // A holder's stop timeout can exceed CLOSE_TIMEOUT.
    state.combineCloseDelays().addListener((value, error) -> closure.limitTime(CLOSE_TIMEOUT));
    return closure;
  }

  private <T> T startCall(Supplier<T> start) {
    return scheduler.callLocked(
        () -> {
          state.checkAdmission();
          return start.get();
        });
  }
}
