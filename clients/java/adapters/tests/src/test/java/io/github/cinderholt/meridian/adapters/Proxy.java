package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.ClientConfig;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A client whose connections to the server pass a TCP proxy. A cut delays all data silently. */
final class Proxy implements AutoCloseable {
  final MeridianClient client;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();
  private volatile boolean isCut;

  Proxy() throws IOException, InterruptedException {
    ServerFixture.startThread(this::acceptConnections);
    ClientConfig config = ClientConfig.of("127.0.0.1:" + listener.getLocalPort());
    client = MeridianClient.connect(config.withOnlyListedEndpoints(true));
  }

  void setCut(boolean value) {
    isCut = value;
  }

  void dropConnections() throws IOException {
    for (Socket socket : acceptedSockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    isCut = false;
    try (listener) {
      client.close();
    } catch (MeridianException error) {
      // The client may not have reconnected in time to close its sessions.
      assertTrue(
          Set.of(Code.TIMEOUT, Code.UNAVAILABLE).contains(error.getCode()), error.toString());
    }
  }

  private Void acceptConnections() throws IOException {
    int port = Integer.parseInt(ServerFixture.ENDPOINT.split(":")[1]);
    while (true) {
      Socket accepted = listener.accept();
      acceptedSockets.add(accepted);
      Socket dialed = new Socket(InetAddress.getLoopbackAddress(), port);
      ServerFixture.startThread(() -> copyData(accepted, dialed));
      ServerFixture.startThread(() -> copyData(dialed, accepted));
    }
  }

  private Void copyData(Socket source, Socket destination) throws Exception {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      byte[] buffer = new byte[16384];
      while (true) {
        int count = source.getInputStream().read(buffer);
        ServerFixture.waitUntil(() -> !isCut);
        if (count < 0) {
          return null;
        }
        destination.getOutputStream().write(buffer, 0, count);
      }
    }
  }
}
