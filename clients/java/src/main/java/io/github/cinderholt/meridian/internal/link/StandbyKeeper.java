package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Digests;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import meridian.v1.Wire.Response;

/**
 * Keeps an idle connection to a second gateway, so that a failover takes one round trip and no
 * handshake.
 */
final class StandbyKeeper implements Connection.Listener {
  /** Half of the gateway's idle timeout. It is also the timeout of a PING. */
  private static final long PING_INTERVAL_MS = 5000;

  /**
   * How long a standby stays ready after a further PING, so that no failover finds it waiting for a
   * prompt answer.
   */
  private static final long PONG_TIMEOUT_MS = 1000;

  /**
   * Leaves the processors to a failover, and lets a replaced connection become the standby first.
   * It doubles with each dial that gives no standby.
   */
  private static final long MIN_DIAL_DELAY_MS = 1100;

  private static final long MAX_DIAL_DELAY_MS = 30_000;

  /**
   * A dial is postponed unless a PING on the connection in use is answered within this share of its
   * delay. A slow answer may mean overload, which handshakes would add to. The delay doubles, so a
   * distant client dials too.
   */
  private static final double PROBE_TIMEOUT_SHARE = 1.0 / 50;

  /** A standby outlasts its gateway's degradation for this many PINGs, for the same reason. */
  private static final int MAX_DEGRADED_PONG_COUNT = 6;

  private final Scheduler scheduler;
  private final Dialer dialer;
  private final DialThread dialThread;
  private final List<String> endpoints;

  /** Selects the part of the spread, so a machine's clients dial together and find one gateway. */
  private final double hostShare;

  /** False if a host agent is listed, because every failover must first try that. */
  private final boolean listsOnlyGateways;

  private Connection connection;

  /** Minimal before the connection's first answer, and maximal while the last PING is answered. */
  private long readyUntil = Long.MIN_VALUE;

  private int degradedPongCount;

  /** Starts the next PING or, without a connection, the next dial. */
  private Scheduler.Timer timer;

  private Connection active;
  private long spreadMs;
  private long delayMs;

  StandbyKeeper(Scheduler scheduler, Dialer dialer, List<String> endpoints, String hostId) {
    this.scheduler = scheduler;
    this.dialer = dialer;
    this.endpoints = endpoints;
    dialThread = new DialThread(scheduler);
    hostShare = Byte.toUnsignedInt(Digests.computeSha256(hostId)[0]) / 256.0;
    listsOnlyGateways =
        endpoints.stream()
            .map(Addresses::parseEndpoint)
            .allMatch(InetSocketAddress.class::isInstance);
  }

  /** Follows the adoption of {@code active}. */
  void review(Connection active) {
    this.active = active;
    spreadMs = listsOnlyGateways ? active.getFirstPong().getStandbySpreadMs() : 0;
    if (connection == null || connection.address.equals(active.address)) {
      delayMs = 0;
      replaceConnection();
    }
  }

  /** Makes {@code next} the standby, or closes it and returns false. */
  boolean offer(Connection next) {
    if (next == connection) {
      return true;
    }
    boolean isUsable = next.getCloseCause() == null && next.getFirstPong().getStandbySpreadMs() > 0;
    if (connection != null || spreadMs == 0 || !isUsable || next.address.equals(active.address)) {
      next.close();
      return false;
    }
    stopWork();
    connection = next;
    readyUntil = Long.MIN_VALUE;
    degradedPongCount = 0;
    next.setListener(this);
    sendPing();
    return true;
  }

  boolean hasReadyConnection() {
    return connection != null && BootClock.now() < readyUntil;
  }

  /** Returns the standby for activation if it is at {@code endpoint} or that is empty, or null. */
  Connection take(String endpoint) {
    if (!hasReadyConnection()
        || !endpoint.isEmpty() && !Addresses.isNamedBy(connection.address, endpoint)) {
      return null;
    }
    Connection standby = connection;
    connection = null;
    standby.setListener(null);
    replaceConnection();
    return standby;
  }

  /** There is no standby until the next review. */
  void close() {
    spreadMs = 0;
    replaceConnection();
  }

  /** A standby reports only the answers to its PINGs. */
  @Override
  public void handleResponse(Response pong) {
    readyUntil = Long.MAX_VALUE;
    degradedPongCount = pong.getGatewayDegraded() ? degradedPongCount + 1 : 0;
    spreadMs = pong.getStandbySpreadMs();
    delayMs = 0;
  }

  @Override
  public void handleStateChange() {
    if (connection.getCloseCause() != null) {
      replaceConnection();
    }
  }

  private void stopWork() {
    Scheduler.Timer.cancel(timer);
    timer = null;
    dialThread.cancel();
  }

  private void sendPing() {
    readyUntil = Math.min(readyUntil, BootClock.now() + PONG_TIMEOUT_MS);
    timer = scheduler.schedule(PING_INTERVAL_MS, this::checkPong);
    connection.sendStandbyPing();
  }

  private void checkPong() {
    if (readyUntil == Long.MAX_VALUE && degradedPongCount < MAX_DEGRADED_PONG_COUNT) {
      sendPing();
    } else {
      replaceConnection();
    }
  }

  private void replaceConnection() {
    stopWork();
    if (connection != null) {
      connection.setListener(null);
      connection.close();
      connection = null;
    }
    if (spreadMs > 0) {
      delayMs = Math.min(Math.max(2 * delayMs, MIN_DIAL_DELAY_MS), MAX_DIAL_DELAY_MS);
      long jitteredMs = ThreadLocalRandom.current().nextLong(delayMs, 2 * delayMs);
      timer = scheduler.schedule(jitteredMs + (long) (spreadMs * hostShare), this::probeActive);
    }
  }

  /** Without an answer, the next connection schedules a dial. */
  private void probeActive() {
    Scheduler.Timer probeTimer = timer;
    long deadline = BootClock.now() + (long) (delayMs * PROBE_TIMEOUT_SHARE);
    active.sendProbe(
        () -> {
          if (timer == probeTimer && BootClock.now() > deadline) {
            replaceConnection();
          } else if (timer == probeTimer) {
            startDial();
          }
        });
  }

  private void startDial() {
    Pass.Options options = new Pass.Options(endpoints, List.of(), active.address, false);
    dialThread.start(
        () -> dialer.dialStandby(options),
        next -> {
          if (!offer(next)) {
            replaceConnection();
          }
        },
        error -> replaceConnection());
  }
}
