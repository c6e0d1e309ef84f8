package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.Arguments;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text forms of endpoints and addresses. */
public final class Addresses {
  static final String UNIX_PREFIX = "unix:";
  private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[.+]|[^:]+):([0-9]{1,5})");
  private static final Pattern ZERO_GROUPS = Pattern.compile("(^|:)0(:0)+(:|$)");

  private Addresses() {}

  /** Returns the socket of a host agent, or the unresolved address of a gateway. */
  public static SocketAddress parseEndpoint(String endpoint) {
    if (endpoint.startsWith(UNIX_PREFIX) && !endpoint.equals(UNIX_PREFIX)) {
      return UnixDomainSocketAddress.of(endpoint.substring(UNIX_PREFIX.length()));
    }
    Matcher match = HOST_AND_PORT.matcher(endpoint);
    Arguments.check(match.matches(), "endpoint \"%s\" must be host:port or unix:PATH", endpoint);
    int port = Integer.parseInt(match.group(2));
    Arguments.checkRange("the port of endpoint " + endpoint, port, 1, 65_535);
    return InetSocketAddress.createUnresolved(match.group(1), port);
  }

  /**
   * Returns the form that host affinity hashes: {@code IP:PORT}, with IPv6 in brackets and as in
   * RFC 5952.
   */
  static String formatAddress(SocketAddress address) {
    if (!(address instanceof InetSocketAddress gateway)) {
      return UNIX_PREFIX + address;
    }
    String ip = gateway.getAddress().getHostAddress();
    return (gateway.getAddress() instanceof Inet6Address ? "[" + compressZeroGroups(ip) + "]" : ip)
        + ":"
        + gateway.getPort();
  }

  /**
   * Returns whether {@code endpoint} is a gateway's resolved address, or the name that led to it.
   */
  static boolean isNamedBy(SocketAddress address, String endpoint) {
    return address instanceof InetSocketAddress gateway
        && (endpoint.equals(formatAddress(gateway))
            || endpoint.equals(gateway.getHostString() + ":" + gateway.getPort()));
  }

  private static String compressZeroGroups(String ip) {
    return ZERO_GROUPS
        .matcher(ip)
        .results()
        .reduce((first, next) -> countGroups(next) > countGroups(first) ? next : first)
        .map(longest -> ip.substring(0, longest.start()) + "::" + ip.substring(longest.end()))
        .orElse(ip);
  }

  private static int countGroups(MatchResult zeroGroups) {
    return zeroGroups.group().replace(":", "").length();
  }
}
