package io.github.cinderholt.meridian.fence;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/** A temporary Valkey server on 127.0.0.1. Without the program, a test is skipped, except in CI. */
public final class ValkeyServer implements AutoCloseable {
  private static final int TIMEOUT_MILLISECONDS = 60_000;

  private final Path directory = Files.createTempDirectory("meridian-valkey-");
  private Process process;
  private int port;

  public ValkeyServer() throws IOException {
    // Jedis cannot open a Unix socket. Another process may take the port first, so this retries.
    for (int attemptCount = 1; !startProcess(); attemptCount++) {
      assertTrue(attemptCount < 10, "valkey-server does not start");
    }
    try (Jedis jedis = connect()) {
      jedis.set("meridian:fence:", "1"); // This is the fence's set-up.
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
    try (Stream<Path> paths = Files.walk(directory)) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private boolean startProcess() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    try {
      String command = "valkey-server --bind 127.0.0.1 --appendonly yes --appendfsync always";
      String[] arguments = (command + " --port " + port).split(" ");
      process = new ProcessBuilder(arguments).directory(directory.toFile()).start();
    } catch (IOException error) {
      assumeTrue("true".equals(System.getenv("CI")), "valkey-server is not installed");
      throw error;
    }
    return process.inputReader().lines().anyMatch(line -> line.contains("Ready to accept"));
  }
}
