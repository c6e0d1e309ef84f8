package io.github.cinderholt.meridian;

import io.github.cinderholt.meridian.internal.core.Arguments;
import io.github.cinderholt.meridian.internal.link.Addresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How to reach a cluster.
 *
 * @param endpoints gateways as {@code host:port}, where a host name stands for all of its
 *     addresses, or a host agent as {@code unix:PATH}
 * @param tls null selects plaintext; a host agent needs no TLS
 * @param hostId clients with one ID prefer the same gateway; if empty, {@code MERIDIAN_HOST_ID} or
 *     the machine's ID
 * @param onlyListedEndpoints prevents redirects to gateways that {@code endpoints} does not list
 * @param hostResolver resolves the host names of endpoints
 * @param onlyTcp keeps small requests out of UDP datagrams, which lower their latency and cost.
 *     Where UDP is blocked, the client uses TCP without it
 */
public record ClientConfig(
    List<String> endpoints,
    TlsFiles tls,
    String hostId,
    boolean onlyListedEndpoints,
    HostResolver hostResolver,
    boolean onlyTcp) {
  private static final List<String> TLS_VARIABLES =
      List.of("MERIDIAN_CA_FILE", "MERIDIAN_CERT_FILE", "MERIDIAN_KEY_FILE");

  /** PEM files, with the key in PKCS #8. Each new connection reads them again. */
  public record TlsFiles(Path caFile, Path certFile, Path keyFile) {}

  /** Returns the addresses of a host name, and may block. */
  @FunctionalInterface
  public interface HostResolver {
    InetAddress[] lookUpHost(String host) throws UnknownHostException;
  }

  public ClientConfig {
    endpoints = List.copyOf(endpoints);
    Arguments.check(!endpoints.isEmpty(), "endpoints must not be empty");
    endpoints.forEach(Addresses::parseEndpoint);
    Objects.requireNonNull(hostId, "hostId");
    Objects.requireNonNull(hostResolver, "hostResolver");
  }

  /** Allows datagrams. */
  public ClientConfig(
      List<String> endpoints,
      TlsFiles tls,
      String hostId,
      boolean onlyListedEndpoints,
      HostResolver hostResolver) {
    this(endpoints, tls, hostId, onlyListedEndpoints, hostResolver, false);
  }

  /** Returns a configuration without TLS. */
  public static ClientConfig of(String... endpoints) {
    return new ClientConfig(List.of(endpoints), null, "", false, InetAddress::getAllByName);
  }

  /**
   * Reads {@code MERIDIAN_ENDPOINTS} and, for TLS, {@code MERIDIAN_CA_FILE}, {@code
   * MERIDIAN_CERT_FILE} and {@code MERIDIAN_KEY_FILE}.
   */
  public static ClientConfig fromEnvironment() {
    String[] endpoints =
        Stream.of(readVariable("MERIDIAN_ENDPOINTS").split(","))
            .map(String::strip)
            .filter(endpoint -> !endpoint.isEmpty())
            .toArray(String[]::new);
    Arguments.check(
        endpoints.length > 0, "MERIDIAN_ENDPOINTS must list at least one gateway as host:port");
    ClientConfig config =
        of(endpoints)
            .withOnlyListedEndpoints(readBooleanVariable("MERIDIAN_ONLY_LISTED_ENDPOINTS"))
            .withOnlyTcp(readBooleanVariable("MERIDIAN_ONLY_TCP"));
    List<Path> paths =
        TLS_VARIABLES.stream()
            .map(ClientConfig::readVariable)
            .filter(value -> !value.isEmpty())
            .map(Path::of)
            .toList();
    if (paths.isEmpty()) {
      return config;
    }
    Arguments.check(paths.size() == TLS_VARIABLES.size(), "%s must be set together", TLS_VARIABLES);
    return config.withTls(new TlsFiles(paths.get(0), paths.get(1), paths.get(2)));
  }

  public ClientConfig withTls(TlsFiles tls) {
    return new ClientConfig(endpoints, tls, hostId, onlyListedEndpoints, hostResolver, onlyTcp);
  }

  public ClientConfig withHostId(String hostId) {
    return new ClientConfig(endpoints, tls, hostId, onlyListedEndpoints, hostResolver, onlyTcp);
  }

  public ClientConfig withOnlyListedEndpoints(boolean onlyListedEndpoints) {
    return new ClientConfig(endpoints, tls, hostId, onlyListedEndpoints, hostResolver, onlyTcp);
  }

  public ClientConfig withHostResolver(HostResolver hostResolver) {
    return new ClientConfig(endpoints, tls, hostId, onlyListedEndpoints, hostResolver, onlyTcp);
  }

  public ClientConfig withOnlyTcp(boolean onlyTcp) {
    return new ClientConfig(endpoints, tls, hostId, onlyListedEndpoints, hostResolver, onlyTcp);
  }

  private static boolean readBooleanVariable(String name) {
    String value = readVariable(name);
    Arguments.check(value.matches("(?i)true|false|"), "%s (%s) must be true or false", name, value);
    return Boolean.parseBoolean(value);
  }

  private static String readVariable(String name) {
    return System.getenv().getOrDefault(name, "");
  }
}
