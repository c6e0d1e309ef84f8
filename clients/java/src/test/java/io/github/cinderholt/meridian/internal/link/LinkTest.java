package io.github.cinderholt.meridian.internal.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkTest {
  @Test
  void ipv6AddressesHaveCanonicalForm() {
    for (String ip :
        List.of(
            "::1",
            "::",
            "2001:db8::",
            "2001:db8:0:1:1:1:1:1",
            "2001:0:0:1::1",
            "2001:db8::1:0:0:1",
            "10::10:0")) {
      assertEquals("[" + ip + "]:7401", Addresses.formatAddress(new InetSocketAddress(ip, 7401)));
    }
  }

  @Test
  void failedLookupUsesPreviousAddresses() throws Exception {
    Queue<InetAddress[]> results = new ArrayDeque<>();
    results.add(new InetAddress[] {InetAddress.getLoopbackAddress()});
    AddressResolver resolver = new AddressResolver(host -> results.remove(), "host");
    for (int pass = 0; pass < 2; pass++) {
      List<String> endpoints = List.of("gateways.test:7401");
      resolver.refreshAddresses(endpoints);
      while (resolver.listAddresses(endpoints, List.of()).hasPendingLookup()) {
        Thread.sleep(1);
      }
      assertEquals(
          List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 7401)),
          resolver.listAddresses(endpoints, List.of()).addresses());
    }
  }

  @Test
  void revocationListReadsAsEditorSavesIt(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("revoked.txt"), "\ufeff0A:ff # old node\r\n\r\n1b\r\n");
    assertEquals(
        Set.of(
            new Credentials.Revocation(BigInteger.valueOf(0xaff), null),
            new Credentials.Revocation(BigInteger.valueOf(0x1b), null)),
        Credentials.readRevokedSerials(file).keySet());
    Files.writeString(file, "1b\nnode-1\n");
    assertThrows(IOException.class, () -> Credentials.readRevokedSerials(file));
  }
}
