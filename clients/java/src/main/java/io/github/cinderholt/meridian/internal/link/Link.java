package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.internal.core.Channel;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.net.SocketAddress;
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
  private static final long REDIRECT_CLOSE_DELAY_MS = 1000;

  /** Ends the attempt before the gateway's next redirect, which names no address. */
  private static final long NAMED_REDIRECT_TIMEOUT_MS = 1500;

  private final Channel channel;
  private final Scheduler scheduler;
  private final ClientConfig config;
  private final String hostId;
  private final ProcessName processName = HostNames.readProcessName();
  private final Dialer dialer;
  private final Outcome<Void> firstConnection;
  private boolean waitsForFirstConnection;
  private Connection connection;
  private SocketAddress lastAddress;
  private String region = "";

  /** The thread of the current pass over the addresses, or null. */
  private Thread pass;

  private Scheduler.Timer redialTimer;

  public Link(ClientConfig config, Channel channel) {
    this.channel = channel;
    scheduler = channel.getScheduler();
    this.config = config;
    hostId = HostNames.readHostId(config.hostId());
    dialer = new Dialer(scheduler, config, hostId);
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
    dropConnection(0);
  }

  @Override
  public void handleResponse(Response response) {
    if (response.getEvent() != Event.EVENT_REDIRECT) {
      channel.handleResponse(response);
    } else if (pass == null) {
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

  private void replaceConnection(long delayMs) {
    startPass(
        config.endpoints(),
        next -> adoptConnection(next, 0),
        error -> handleFailedPass(error, delayMs));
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
    startPass(
        isNamed ? List.of(address) : config.endpoints(),
        next -> followRedirect(next, isNamed),
        error -> {});
    if (isNamed && pass != null) {
      scheduler.schedule(NAMED_REDIRECT_TIMEOUT_MS, pass::interrupt);
    }
  }

  private void followRedirect(Connection next, boolean isNamed) {
    Response pong = next.getFirstPong();
    if (pong.getGatewayDegraded() || isNamed && !pong.getMessage().equals(region)) {
      next.close();
    } else {
      adoptConnection(next, REDIRECT_CLOSE_DELAY_MS);
    }
  }

  /**
   * Dials on a new thread, and then calls one of the handlers under the mutex, unless the pass was
   * canceled.
   */
  private void startPass(
      List<String> targets, Consumer<Connection> onSuccess, Consumer<Throwable> onFailure) {
    SocketAddress previous = lastAddress;
    Runnable runPass =
        () -> {
          try {
            Connection next = dialer.dialAnyAddress(targets, previous);
            finishPass(() -> onSuccess.accept(next), next::close);
          } catch (Exception | OutOfMemoryError error) {
            finishPass(() -> onFailure.accept(error), () -> {});
          }
        };
    try {
      pass = Scheduler.createThread("dialer", scheduler.recordFailures(runPass));
      pass.start();
    } catch (OutOfMemoryError error) { // The process may have reached its limit of threads.
      pass = null;
      onFailure.accept(error);
    }
  }

  private void finishPass(Runnable ifCurrent, Runnable ifCanceled) {
    scheduler.runLocked(
        () -> {
          if (pass == Thread.currentThread()) {
            pass = null;
            ifCurrent.run();
          } else {
            ifCanceled.run();
          }
        });
  }

  private void cancelDialing() {
    Scheduler.Timer.cancel(redialTimer);
    if (pass != null) {
      pass.interrupt();
      pass = null;
    }
  }

  private void dropConnection(long closeDelayMs) {
    if (connection != null) {
      connection.setListener(null);
      scheduler.schedule(closeDelayMs, connection::close);
      connection = null;
    }
  }

  private void adoptConnection(Connection next, long closeDelayMs) {
    dropConnection(closeDelayMs);
    if (next.getCloseCause() != null) {
      handleFailedPass(next.getCloseCause(), MIN_REDIAL_DELAY_MS);
      return;
    }
    connection = next;
    lastAddress = next.address;
    region = next.getFirstPong().getMessage();
    next.setListener(this);
    if (!next.isToAgent()) {
      String address = config.onlyListedEndpoints() ? "" : Addresses.formatAddress(next.address);
      Host.Builder host = Host.newBuilder().setId(hostId).setDialedAddress(address);
      next.sendRequest(
          Request.newBuilder()
              .setId(Channel.PING_ID)
              .setOperation(Operation.OPERATION_DESCRIBE_HOST)
              .setHost(host)
              .build());
    }
    channel.setConnected(
        next::sendRequest, next.isToAgent() ? processName : null, next.getFirstPong());
    firstConnection.succeed(null);
    if (next.isSuspect()) { // A degraded connection has waited for the pass to end.
      handleStateChange();
    }
  }
}
