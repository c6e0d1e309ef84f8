package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Digests;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Resolves endpoints, without the mutex. It keeps the last results, so that an outage of DNS does
 * not prevent a failover.
 */
final class AddressResolver {
  /** How long a pass waits for lookups before it starts with the addresses that are known. */
  private static final long REFRESH_TIMEOUT_MS = 50;

  private static final Pattern IP_LITERAL = Pattern.compile("[0-9.]+|\\[.+]");

  /** {@code lookupFailures} are those of the endpoints that have no address. */
  record Listing(
      List<SocketAddress> addresses, List<String> lookupFailures, boolean hasPendingLookup) {}

  private final ClientConfig.HostResolver hostResolver;
  private final String hostId;
  private final Map<String, InetAddress[]> ipsByHost = new ConcurrentHashMap<>();
  private final Map<String, String> failuresByHost = new ConcurrentHashMap<>();
  private final Set<String> pendingHosts = ConcurrentHashMap.newKeySet();

  AddressResolver(ClientConfig.HostResolver hostResolver, String hostId) {
    this.hostResolver = hostResolver;
    this.hostId = hostId;
  }

  /**
   * Starts a lookup for each name that has none in progress, and waits briefly for those. They
   * continue, or a DNS server that is always slower could never change the addresses.
   */
  void refreshAddresses(List<String> endpoints) throws InterruptedException {
    List<Thread> lookups = new ArrayList<>();
    for (String endpoint : endpoints) {
      if (Addresses.parseEndpoint(endpoint) instanceof InetSocketAddress gateway) {
        String host = gateway.getHostString();
        if (IP_LITERAL.matcher(host).matches()) {
          lookUpHost(host, InetAddress::getAllByName);
        } else if (pendingHosts.add(host)) {
          lookups.add(startLookup(host));
        }
      }
    }
    long deadline = BootClock.now() + REFRESH_TIMEOUT_MS;
    for (Thread lookup : lookups) {
      TimeUnit.MILLISECONDS.timedJoin(lookup, deadline - BootClock.now());
    }
  }

  /** Lists the known addresses in dialing order, which ends with {@code lastAddresses}. */
  Listing listAddresses(List<String> endpoints, List<SocketAddress> lastAddresses) {
    // Host agents precede all gateways, because only they release locks on exit.
    List<SocketAddress> agents = new ArrayList<>();
    Set<SocketAddress> gateways = new HashSet<>();
    List<String> failures = new ArrayList<>();
    boolean hasPendingLookup = false;
    for (String endpoint : endpoints) {
      SocketAddress parsed = Addresses.parseEndpoint(endpoint);
      if (!(parsed instanceof InetSocketAddress gateway)) {
        agents.add(parsed);
        continue;
      }
      String host = gateway.getHostString();
      hasPendingLookup |= pendingHosts.contains(host); // A lookup stores its result before it ends.
      InetAddress[] ips = ipsByHost.getOrDefault(host, new InetAddress[0]);
      Arrays.stream(ips).forEach(ip -> gateways.add(new InetSocketAddress(ip, gateway.getPort())));
      if (ips.length == 0) {
        failures.add(
            host + ": " + failuresByHost.getOrDefault(host, "the lookup has not finished"));
      }
    }
    Comparator<SocketAddress> order =
        Comparator.<SocketAddress>comparingInt(lastAddresses::indexOf)
            .thenComparing(this::computeAffinity, Arrays::compareUnsigned);
    return new Listing(
        Stream.concat(agents.stream(), gateways.stream().sorted(order)).toList(),
        failures,
        hasPendingLookup);
  }

  private byte[] computeAffinity(SocketAddress address) {
    return Digests.computeSha256(hostId + " " + Addresses.formatAddress(address));
  }

  private Thread startLookup(String host) {
    try {
      Thread lookup = Scheduler.createThread("lookup", () -> lookUpHost(host, hostResolver));
      lookup.start();
      return lookup;
    } catch (OutOfMemoryError error) { // The process may have reached its limit of threads.
      pendingHosts.remove(host);
      throw error;
    }
  }

  private void lookUpHost(String host, ClientConfig.HostResolver resolver) {
    try {
      InetAddress[] ips = resolver.lookUpHost(host);
      if (ips.length == 0) {
        throw new UnknownHostException("no address was found");
      }
      ipsByHost.put(host, ips);
    } catch (UnknownHostException | RuntimeException error) {
      failuresByHost.put(host, error.toString());
    } finally {
      pendingHosts.remove(host);
    }
  }
}
