package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Opens connections without the mutex, one attempt at a time. Concurrent attempts would multiply
 * the handshakes of gateways that are slow because of handshakes.
 */
final class Dialer {
  /**
   * How long an address may take to accept a connection, and then to send its first byte, before
   * the next is tried.
   */
  private static final long INITIAL_INACTIVITY_TIMEOUT_MS = 500;

  /** Only then is a rejection final: a load balancer may choose another gateway next time. */
  private static final int MIN_FAILED_PASS_COUNT = 8;

  /** Authentication has failed repeatedly at every address. That probably needs an operator. */
  static final class CertificateRejectedException extends IOException {
    private static final long serialVersionUID = 1;

    CertificateRejectedException(String message) {
      super(message);
    }
  }

  private record Attempt(SocketAddress address, long inactivityTimeoutMs) {}

  private final Scheduler scheduler;
  private final ClientConfig.TlsFiles tlsFiles;
  private final AddressResolver resolver;
  private volatile Credentials lastCredentials;

  /** Counts from the first rejection since the last connection. */
  private final AtomicInteger failedPassCount = new AtomicInteger();

  Dialer(Scheduler scheduler, ClientConfig config, String hostId) {
    this.scheduler = scheduler;
    tlsFiles = config.tls();
    resolver = new AddressResolver(config.hostResolver(), hostId);
  }

  /**
   * Returns the first connection that answers a PING, preferring one that is not degraded. It tries
   * every address once, and then for a limited time repeats the unresponsive ones with twice the
   * timeout.
   */
  Connection dialAnyAddress(List<String> endpoints, SocketAddress previous)
      throws IOException, InterruptedException {
    Credentials credentials = tlsFiles == null ? null : reloadCredentials();
    List<String> lookupFailures = new ArrayList<>();
    Queue<Attempt> attempts = new ArrayDeque<>();
    for (SocketAddress address : resolver.listAddresses(endpoints, previous, lookupFailures)) {
      attempts.add(new Attempt(address, INITIAL_INACTIVITY_TIMEOUT_MS));
    }
    Map<SocketAddress, IOException> failures = new LinkedHashMap<>();
    List<Connection> degraded = new ArrayList<>();
    long repeatUntil = BootClock.now() + Connection.DIAL_TIMEOUT_MS;
    try {
      for (Attempt attempt = attempts.poll(); attempt != null; attempt = attempts.poll()) {
        if (failures.containsKey(attempt.address)
            && (!degraded.isEmpty() || BootClock.now() >= repeatUntil)) {
          break;
        }
        try {
          Connection connection = new Connection(scheduler, attempt.address, credentials);
          connection.open(attempt.inactivityTimeoutMs);
          failedPassCount.set(0);
          if (!connection.getFirstPong().getGatewayDegraded()) {
            return connection;
          }
          degraded.add(connection);
        } catch (IOException error) {
          failures.put(attempt.address, error);
          if (error instanceof SocketTimeoutException) {
            attempts.add(new Attempt(attempt.address, 2 * attempt.inactivityTimeoutMs));
          }
        }
      }
      if (degraded.isEmpty()) {
        failedPassCount.updateAndGet(count -> count == 0 ? 0 : count + 1);
        throw summarizeFailures(failures, lookupFailures);
      }
      return degraded.remove(0);
    } finally {
      degraded.forEach(Connection::close);
    }
  }

  /** While the files are partly written or do not match, the previous ones stay in use. */
  private Credentials reloadCredentials() throws IOException {
    try {
      lastCredentials = new Credentials(tlsFiles);
    } catch (IOException error) {
      if (lastCredentials == null) {
        throw error;
      }
    }
    return lastCredentials;
  }

  private IOException summarizeFailures(
      Map<SocketAddress, IOException> failures, List<String> lookupFailures) {
    List<String> causes = new ArrayList<>(lookupFailures);
    failures.forEach(
        (address, error) ->
            causes.add(Addresses.formatAddress(address) + ": " + error.getMessage()));
    String summary = String.join("; ", causes);
    if (lookupFailures.isEmpty()
        && failures.values().stream().allMatch(Credentials::isAuthenticationFailure)) {
      failedPassCount.compareAndSet(0, 1);
      String message = "TLS authentication failed at every address: " + summary;
      return failedPassCount.get() < MIN_FAILED_PASS_COUNT
          ? new IOException(message)
          : new CertificateRejectedException(message);
    }
    boolean needsHint =
        tlsFiles == null
            && failures.keySet().stream().anyMatch(InetSocketAddress.class::isInstance);
    return new IOException(summary + (needsHint ? " (this client has no TLS configuration)" : ""));
  }
}
