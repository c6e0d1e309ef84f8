package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * One search over the addresses, without the mutex. It takes each lookup's result as that arrives.
 */
final class Pass {
  /**
   * How long an address may take to accept a connection, and then to send its first byte, before
   * the next is tried.
   */
  static final long INITIAL_INACTIVITY_TIMEOUT_MS = 500;

  /**
   * How long an attempt runs alone. Earlier concurrent attempts would multiply the handshakes of
   * gateways that are slow because of handshakes.
   */
  private static final long EXCLUSIVE_DURATION_MS = 2000;

  private static final long POLL_INTERVAL_MS = 10;

  /**
   * {@code lastAddresses} have just failed. They are still tried, because a load balancer may
   * choose another gateway this time. {@code excludedAddress} is null unless the pass is for a
   * standby, and then each other address is tried only once. {@code waitsForLookups} is for a pass
   * that no other will follow.
   */
  record Options(
      List<String> endpoints,
      List<SocketAddress> lastAddresses,
      SocketAddress excludedAddress,
      boolean waitsForLookups) {}

  interface ConnectionFactory {
    Connection createConnection(SocketAddress address) throws IOException;
  }

  /** The latest attempt at an address. {@code index} counts the earlier ones. */
  private record Attempt(int index, long startedAt) {}

  /** The latest failure of each address. */
  final Map<SocketAddress, IOException> failures = new LinkedHashMap<>();

  private final AddressResolver resolver;
  private final ConnectionFactory factory;
  private final Options options;
  private final Map<SocketAddress, Attempt> attempts = new HashMap<>();
  private final Map<SocketAddress, Connection> opening = new HashMap<>();
  private final BlockingQueue<Connection> finished = new LinkedBlockingQueue<>();
  private final List<Connection> degraded = new ArrayList<>();
  private final long repeatUntil = BootClock.now() + Connection.DIAL_TIMEOUT_MS;

  Pass(AddressResolver resolver, ConnectionFactory factory, Options options) {
    this.resolver = resolver;
    this.factory = factory;
    this.options = options;
  }

  /**
   * Returns the first connection that answers a PING, preferring one that is not degraded, or null.
   */
  Connection run() throws IOException, InterruptedException {
    resolver.refreshAddresses(options.endpoints);
    try {
      while (true) {
        AddressResolver.Listing listing =
            resolver.listAddresses(options.endpoints, options.lastAddresses);
        SocketAddress next = selectAddress(listing.addresses());
        boolean needsLookup =
            listing.hasPendingLookup()
                && (options.waitsForLookups || attempts.isEmpty())
                && BootClock.now() < repeatUntil;
        if (next != null) {
          startAttempt(next);
        } else if (!degraded.isEmpty()) {
          return degraded.remove(0);
        } else if (opening.isEmpty() && !needsLookup) {
          return null;
        }
        long timeoutMs = next == null ? POLL_INTERVAL_MS : EXCLUSIVE_DURATION_MS;
        Connection result = finished.poll(timeoutMs, TimeUnit.MILLISECONDS);
        if (result != null && recordResult(result)) {
          return result;
        }
      }
    } finally {
      opening.values().forEach(Connection::close);
      degraded.forEach(Connection::close);
    }
  }

  /**
   * Returns the first of the addresses that have had the fewest attempts, or null. Attempts are
   * repeated only while an address is slow or unresponsive, in case the network is slow, and then
   * at the other addresses too.
   */
  private SocketAddress selectAddress(List<SocketAddress> addresses) {
    boolean hasSlowAddress =
        !opening.isEmpty()
            || failures.values().stream().anyMatch(SocketTimeoutException.class::isInstance);
    boolean canRepeat =
        hasSlowAddress
            && options.excludedAddress == null
            && degraded.isEmpty()
            && BootClock.now() < repeatUntil;
    return addresses.stream()
        .filter(address -> !address.equals(options.excludedAddress))
        .filter(address -> !attempts.containsKey(address) || canRepeat && isDue(address))
        .min(Comparator.comparingInt(this::countAttempts))
        .orElse(null);
  }

  private boolean isDue(SocketAddress address) {
    return !opening.containsKey(address)
        && (failures.get(address) instanceof SocketTimeoutException
            || BootClock.now() - attempts.get(address).startedAt >= INITIAL_INACTIVITY_TIMEOUT_MS);
  }

  private int countAttempts(SocketAddress address) {
    return attempts.containsKey(address) ? attempts.get(address).index + 1 : 0;
  }

  private void startAttempt(SocketAddress address) throws IOException {
    int index = countAttempts(address);
    Connection connection = factory.createConnection(address);
    attempts.put(address, new Attempt(index, BootClock.now()));
    opening.put(address, connection);
    Runnable open =
        () -> {
          try {
            connection.open(INITIAL_INACTIVITY_TIMEOUT_MS << index);
          } finally {
            finished.add(connection);
          }
        };
    Scheduler.createThread("attempt", open).start();
  }

  /** Returns whether {@code connection} ends the pass. */
  private boolean recordResult(Connection connection) {
    opening.remove(connection.address);
    if (connection.getCloseCause() != null) {
      failures.put(connection.address, connection.getCloseCause());
      return false;
    }
    if (connection.getFirstPong().getGatewayDegraded()) {
      degraded.add(connection);
      return false;
    }
    return true;
  }
}
