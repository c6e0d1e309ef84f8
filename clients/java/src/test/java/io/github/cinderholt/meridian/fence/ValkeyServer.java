package io.github.cinderholt.meridian.fence;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import redis.clients.jedis.Jedis;

/** A temporary Valkey server on 127.0.0.1. Without the program, a test is skipped, except in CI. */
public final class ValkeyServer implements AutoCloseable {
  private static final int TIMEOUT_MILLISECONDS = 60_000;

  private Process process;
  private int port;

  public ValkeyServer() throws IOException {
    // Jedis cannot open a Unix socket. Another process may take the port first, so this retries.
    for (int attemptCount = 1; !startProcess(); attemptCount++) {
      assertTrue(attemptCount < 10, "valkey-server does not start");
    }
  }

  public static Jedis connect(int port) {
    return new Jedis("127.0.0.1", port, TIMEOUT_MILLISECONDS);
  }

  public Jedis connect() {
    return connect(port);
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private boolean startProcess() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    try {
      process =
          new ProcessBuilder(
                  "valkey-server", "--bind", "127.0.0.1", "--port", "" + port, "--save", "")
              .start();
    } catch (IOException error) {
      assumeTrue("true".equals(System.getenv("CI")), "valkey-server is not installed");
      throw error;
    }
    return process.inputReader().lines().anyMatch(line -> line.contains("Ready to accept"));
  }
}
