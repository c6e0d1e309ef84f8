package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Opens connections, without the mutex. */
final class Dialer {
  /** Only then is a rejection final: a load balancer may choose another gateway next time. */
  private static final int MIN_FAILED_PASS_COUNT = 8;

  private static final long RELOAD_TIMEOUT_MS = 1000;

  /** Authentication has failed repeatedly at every address. That probably needs an operator. */
  static final class CertificateRejectedException extends IOException {
    private static final long serialVersionUID = 1;

    CertificateRejectedException(String message) {
      super(message);
    }
  }

  private final Scheduler scheduler;
  private final ClientConfig.TlsFiles tlsFiles;
  private final AddressResolver resolver;
  private volatile Credentials lastCredentials;
  private final AtomicReference<CompletableFuture<Void>> lastReload =
      new AtomicReference<>(CompletableFuture.completedFuture(null));

  /** Counts from the first rejection since the last connection. */
  private final AtomicInteger failedPassCount = new AtomicInteger();

  Dialer(Scheduler scheduler, ClientConfig config, String hostId) {
    this.scheduler = scheduler;
    tlsFiles = config.tls();
    resolver = new AddressResolver(config.hostResolver(), hostId);
  }

  /** Makes one pass over the addresses. */
  Connection dialAnyAddress(Pass.Options options) throws IOException, InterruptedException {
    Pass pass = createPass(options);
    Connection connection = pass.run();
    if (connection == null) {
      failedPassCount.updateAndGet(count -> count == 0 ? 0 : count + 1);
      throw summarizeFailures(
          pass.failures, resolver.listAddresses(options.endpoints(), List.of()).lookupFailures());
    }
    failedPassCount.set(0);
    return connection;
  }

  /** Makes a pass whose failure says nothing about the client's certificate. */
  Connection dialStandby(Pass.Options options) throws IOException, InterruptedException {
    Connection connection = createPass(options).run();
    if (connection == null) {
      throw new IOException("no second gateway has answered");
    }
    return connection;
  }

  /**
   * Returns whether {@code standby} passes the checks of a handshake again. It closes it only if
   * the gateway's certificate has been revoked since then.
   */
  boolean activateStandby(Connection standby) throws InterruptedException {
    scheduler.runLocked(standby::sendActivation);
    try {
      if (tlsFiles != null) {
        standby.checkCertificate(reloadCredentials());
      }
    } catch (IOException error) {
      standby.close(error);
    }
    return standby.awaitActivation(Pass.INITIAL_INACTIVITY_TIMEOUT_MS);
  }

  /** The pass reads the TLS files before its first attempt at a gateway. */
  private Pass createPass(Pass.Options options) {
    AtomicReference<Credentials> credentials = new AtomicReference<>();
    Pass.ConnectionFactory factory =
        address -> {
          boolean isGateway = address instanceof InetSocketAddress;
          if (tlsFiles != null && isGateway && credentials.get() == null) {
            credentials.set(reloadCredentials());
          }
          return new Connection(scheduler, address, credentials.get());
        };
    return new Pass(resolver, factory, options);
  }

  /** Waits for a repeated read for at most RELOAD_TIMEOUT_MS, because the file system can stall. */
  private Credentials reloadCredentials() throws IOException {
    if (lastCredentials == null) {
      return readCredentials();
    }
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> reload =
        lastReload.updateAndGet(last -> last.isDone() ? started : last);
    if (reload == started) {
      Runnable read =
          () -> {
            try {
              readCredentials();
            } catch (IOException error) {
              throw new UncheckedIOException(error); // Only a first read throws it.
            } finally {
              started.complete(null);
            }
          };
      try {
        Scheduler.createThread("tls", read).start();
      } catch (OutOfMemoryError error) { // The process has reached its limit of threads.
        read.run();
      }
    }
    try {
      reload.get(RELOAD_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException error) {
      // The previous files stay in use.
    }
    return lastCredentials;
  }

  /** While the files are partly written or do not match, the previous ones stay in use. */
  private Credentials readCredentials() throws IOException {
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
