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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Resolves endpoints, without the mutex. It keeps the last results, so that an outage of DNS does
 * not prevent a failover.
 */
final class AddressResolver {
  private static final long LOOKUP_TIMEOUT_MS = 5000;

  /** Bounds the lookup of a name whose previous addresses can be used instead. */
  private static final long REFRESH_TIMEOUT_MS = 200;

  private static final Pattern IP_LITERAL = Pattern.compile("[0-9.]+|\\[.+]");

  private final ClientConfig.HostResolver hostResolver;
  private final String hostId;
  private final Map<String, InetAddress[]> ipsByHost = new ConcurrentHashMap<>();

  /**
   * A lookup outlasts its timeout, or a DNS server that is always slower could never change the
   * addresses.
   */
  private final Map<String, Future<InetAddress[]>> pendingLookups = new ConcurrentHashMap<>();

  AddressResolver(ClientConfig.HostResolver hostResolver, String hostId) {
    this.hostResolver = hostResolver;
    this.hostId = hostId;
  }

  /**
   * Returns the addresses in dialing order, with {@code previous} last, and adds the causes of
   * failed lookups to {@code failures}.
   */
  List<SocketAddress> listAddresses(
      List<String> endpoints, SocketAddress previous, List<String> failures)
      throws InterruptedException {
    // Host agents precede all gateways, because only they release locks on exit.
    List<SocketAddress> agents = new ArrayList<>();
    Map<InetSocketAddress, Future<InetAddress[]>> lookups = new LinkedHashMap<>();
    for (String endpoint : endpoints) {
      SocketAddress parsed = Addresses.parseEndpoint(endpoint);
      if (parsed instanceof InetSocketAddress gateway) {
        lookups.put(
            gateway, pendingLookups.computeIfAbsent(gateway.getHostString(), this::startLookup));
      } else {
        agents.add(parsed);
      }
    }
    long startedAt = BootClock.now();
    Set<SocketAddress> gateways = new HashSet<>();
    for (var lookup : lookups.entrySet()) {
      String host = lookup.getKey().getHostString();
      try {
        for (InetAddress ip : awaitLookup(host, lookup.getValue(), startedAt)) {
          gateways.add(new InetSocketAddress(ip, lookup.getKey().getPort()));
        }
      } catch (UnknownHostException error) {
        failures.add(host + ": " + error.getMessage());
      }
    }
    Comparator<SocketAddress> order =
        Comparator.<SocketAddress, Boolean>comparing(address -> address.equals(previous))
            .thenComparing(this::computeAffinity, Arrays::compareUnsigned);
    return Stream.concat(agents.stream(), gateways.stream().sorted(order)).toList();
  }

  private byte[] computeAffinity(SocketAddress address) {
    return Digests.computeSha256(hostId + " " + Addresses.formatAddress(address));
  }

  private Future<InetAddress[]> startLookup(String host) {
    boolean isLiteral = IP_LITERAL.matcher(host).matches();
    FutureTask<InetAddress[]> lookup =
        new FutureTask<>(
            () -> isLiteral ? InetAddress.getAllByName(host) : hostResolver.lookUpHost(host));
    if (isLiteral) {
      lookup.run();
    } else {
      Scheduler.createThread("lookup", lookup).start();
    }
    return lookup;
  }

  private InetAddress[] awaitLookup(String host, Future<InetAddress[]> lookup, long startedAt)
      throws InterruptedException, UnknownHostException {
    long timeoutMs = ipsByHost.containsKey(host) ? REFRESH_TIMEOUT_MS : LOOKUP_TIMEOUT_MS;
    String cause = "no address was found";
    try {
      InetAddress[] ips =
          lookup.get(startedAt + timeoutMs - BootClock.now(), TimeUnit.MILLISECONDS);
      pendingLookups.remove(host);
      if (ips.length > 0) {
        ipsByHost.put(host, ips);
      }
    } catch (ExecutionException error) {
      pendingLookups.remove(host);
      cause = error.getCause().toString();
    } catch (TimeoutException error) {
      cause += " within " + timeoutMs + " ms";
    }
    if (!ipsByHost.containsKey(host)) {
      throw new UnknownHostException(cause);
    }
    return ipsByHost.get(host);
  }
}
