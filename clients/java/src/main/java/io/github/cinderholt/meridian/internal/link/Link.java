package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Channel;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.IOException;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import meridian.v1.Wire.Event;
import meridian.v1.Wire.Host;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.ProcessName;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/** Keeps a channel connected, and replaces a connection that is closed, suspect or redirected. */
public final class Link implements Connection.Listener {
  private static final long MIN_REDIAL_DELAY_MS = 20;
  private static final long MAX_REDIAL_DELAY_MS = 500;

  /**
   * Lets the waiters queue on the new connection before the old gateway reports them as
   * disconnected.
   */
  private static final long OVERLAP_MS = 1000;

  /** Ends the attempt before the gateway's next redirect, which names no address. */
  private static final long NAMED_REDIRECT_TIMEOUT_MS = 1500;

  /** How often a client on a gateway tries its host agent, which alone releases locks on exit. */
  private static final long AGENT_RETRY_INTERVAL_MS = 1000;

  private final Channel channel;
  private final Scheduler scheduler;
  private final ClientConfig config;
  private final String hostId;
  private final ProcessName processName = HostNames.readProcessName();
  private final Dialer dialer;
  private final DialThread dialThread;
  private final StandbyKeeper standby;
  private final Outcome<Void> firstConnection;
  private boolean waitsForFirstConnection;
  private Connection connection;
  private SocketAddress lastAddress;
  private String region = "";

  private Scheduler.Timer redialTimer;

  public Link(ClientConfig config, Channel channel) {
    this.channel = channel;
    scheduler = channel.getScheduler();
    this.config = config;
    hostId = HostNames.readHostId(config.hostId());
    dialer = new Dialer(scheduler, config, hostId);
    dialThread = new DialThread(scheduler);
    standby = new StandbyKeeper(scheduler, dialer, config.endpoints(), hostId);
    firstConnection = new Outcome<>(scheduler);
  }

  /** Starts dialing. After a failure, the caller must close the link. */
  public Outcome<Void> connect(CallOptions options) {
    waitsForFirstConnection = options.waitForAvailability();
    replaceConnection(MIN_REDIAL_DELAY_MS);
    return firstConnection.limitTime(options.timeout());
  }

  /** Returns the region of the latest connection's gateway. */
  public String getRegion() {
    return region;
  }

  /** Replaces the connection and any pass, whose threads may have failed. */
  public void reconnect(String cause) {
    close();
    channel.setDisconnected(cause);
    replaceConnection(MIN_REDIAL_DELAY_MS);
  }

  public void close() {
    cancelDialing();
    standby.close();
    dropConnection(0);
  }

  @Override
  public void handleResponse(Response response) {
    if (response.getEvent() != Event.EVENT_REDIRECT) {
      channel.handleResponse(response);
    } else if (!dialThread.isRunning()) {
      startRedirect(response.getGatewayAddress());
    }
  }

  @Override
  public void handleStateChange() {
    boolean isSuspect = connection.isSuspect();
    if (connection.getCloseCause() != null) {
      channel.setDisconnected(connection.getCloseCause().getMessage());
      dropConnection(0);
      if (isSuspect) {
        return; // The search for a replacement continues.
      }
    }
    cancelDialing();
    if (connection == null || isSuspect) {
      replaceConnection(MIN_REDIAL_DELAY_MS);
    }
  }

  @Override
  public boolean hasReadyStandby() {
    return standby.hasReadyConnection();
  }

  private void replaceConnection(long delayMs) {
    startSearch("", this::adoptConnection, error -> handleFailedPass(error, delayMs));
  }

  private void handleFailedPass(Throwable error, long delayMs) {
    long nextDelayMs = Math.min(2 * delayMs, MAX_REDIAL_DELAY_MS);
    redialTimer =
        scheduler.schedule(Scheduler.addJitter(delayMs), () -> replaceConnection(nextDelayMs));
    if (connection != null) {
      return;
    }
    channel.setDisconnected(error.getMessage());
    boolean isRejected = error instanceof Dialer.CertificateRejectedException;
    if (isRejected || !waitsForFirstConnection) {
      firstConnection.settle(channel.createDisconnectedError());
    }
    if (isRejected) {
      channel.handleRejectedCertificate();
    }
  }

  /**
   * Makes one pass while the current connection keeps working. After a failure, the gateway repeats
   * its event.
   */
  private void startRedirect(String address) {
    boolean isNamed = !address.isEmpty();
    long identityHash = connection.getFirstPong().getIdentityHash();
    startSearch(address, next -> followRedirect(next, isNamed, identityHash), error -> {});
    if (isNamed) {
      dialThread.limitTime(NAMED_REDIRECT_TIMEOUT_MS);
    }
  }

  private void scheduleReturnToAgent(Connection current, String agent) {
    scheduler.schedule(
        AGENT_RETRY_INTERVAL_MS,
        () -> {
          if (connection == current) {
            scheduleReturnToAgent(current, agent);
            if (!dialThread.isRunning() && !current.isSuspect()) {
              startRedirect(agent);
            }
          }
        });
  }

  private void followRedirect(Connection next, boolean isNamed, long identityHash) {
    Response pong = next.getFirstPong();
    // Sessions belong to an identity, so a move to an agent with another would end them.
    boolean isForeignAgent = next.isToAgent() && pong.getIdentityHash() != identityHash;
    boolean isOtherRegion = isNamed && !pong.getMessage().equals(region);
    if (pong.getGatewayDegraded() || isForeignAgent || isOtherRegion) {
      next.close();
    } else {
      adoptConnection(next);
    }
  }

  /**
   * Activates the standby, or else makes one pass over {@code endpoint} or, if that is empty, over
   * all addresses.
   */
  private void startSearch(
      String endpoint, Consumer<Connection> onSuccess, Consumer<Throwable> onFailure) {
    Connection taken = standby.take(endpoint);
    boolean isEarly = taken != null && connection != null && connection.isSuspect();
    long dialAt = BootClock.now() + (isEarly ? LivenessMonitor.DIAL_DELAY_MS : 0);
    Pass.Options options =
        new Pass.Options(
            endpoint.isEmpty() ? config.endpoints() : List.of(endpoint),
            Arrays.asList(taken == null ? null : taken.address, lastAddress),
            null,
            lastAddress == null && !waitsForFirstConnection);
    dialThread.start(
        () -> {
          if (taken != null && activateStandby(taken)) {
            return taken;
          }
          if (taken != null && !endpoint.isEmpty()) {
            throw new IOException("the named gateway is slow or degraded");
          }
          Thread.sleep(Math.max(dialAt - BootClock.now(), 0));
          return dialer.dialAnyAddress(options);
        },
        onSuccess,
        error -> {
          if (taken != null) { // The thread may not have started.
            standby.offer(taken);
          }
          onFailure.accept(error);
        });
  }

  /** Runs without the mutex. A standby that fails is kept, so that overload costs no handshake. */
  private boolean activateStandby(Connection taken) throws InterruptedException {
    boolean isActive = false;
    try {
      isActive = dialer.activateStandby(taken);
      return isActive;
    } finally {
      if (!isActive) {
        scheduler.runLocked(() -> standby.offer(taken));
      }
    }
  }

  private void cancelDialing() {
    Scheduler.Timer.cancel(redialTimer);
    dialThread.cancel();
  }

  /** After {@code delayMs}, the connection closes or becomes the standby. */
  private void dropConnection(long delayMs) {
    if (connection != null) {
      Connection previous = connection;
      connection = null;
      previous.setListener(null);
      previous.closeDatagramPath();
      scheduler.schedule(delayMs, () -> standby.offer(previous));
    }
  }

  private void adoptConnection(Connection next) {
    dropConnection(OVERLAP_MS);
    if (next.getCloseCause() != null) {
      handleFailedPass(next.getCloseCause(), MIN_REDIAL_DELAY_MS);
      return;
    }
    connection = next;
    lastAddress = next.address;
    region = next.getFirstPong().getMessage();
    next.setListener(this);
    standby.review(next);
    if (!config.onlyTcp()) {
      next.openDatagramPath();
    }
    if (!next.isToAgent()) {
      String address = config.onlyListedEndpoints() ? "" : Addresses.formatAddress(next.address);
      Host.Builder host = Host.newBuilder().setId(hostId).setDialedAddress(address);
      next.sendRequest(
          Request.newBuilder()
              .setId(Channel.PING_ID)
              .setOperation(Operation.OPERATION_DESCRIBE_HOST)
              .setHost(host)
              .build());
      config.endpoints().stream()
          .filter(endpoint -> endpoint.startsWith(Addresses.UNIX_PREFIX))
          .findFirst()
          .filter(agent -> next.getFirstPong().getIdentityHash() != 0)
          .ifPresent(agent -> scheduleReturnToAgent(next, agent));
    }
    channel.setConnected(
        next::sendRequest, next.isToAgent() ? processName : null, next.getFirstPong());
    firstConnection.succeed(null);
    if (next.isSuspect()) { // A degraded connection has waited for the pass to end.
      handleStateChange();
    }
  }
}
