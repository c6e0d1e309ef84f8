package io.github.cinderholt.meridian.testing;

import io.github.cinderholt.meridian.ClientConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A real one-node cluster for an application's tests. It ends with this process at the latest. */
public final class TestServer implements AutoCloseable {
  private static final long START_TIMEOUT_SECONDS = 60;
  private static final long STOP_TIMEOUT_SECONDS = 30;
  private static final Pattern ENDPOINT = Pattern.compile("\"endpoint\":\"([^\"]+)\"");

  private final Process process;
  private final ClientConfig config;

  private TestServer(Process process, String endpoint) {
    this.process = process;
    config = ClientConfig.of(endpoint);
  }

  /**
   * Runs {@code meridian test-server} from {@code MERIDIAN_BINARY}, or else from {@code PATH}, and
   * returns once it grants locks. Without {@code namespaces} it creates "test".
   */
  public static TestServer start(String... namespaces) throws IOException {
    String binary = System.getenv().getOrDefault("MERIDIAN_BINARY", "");
    List<String> command =
        new ArrayList<>(
            List.of(binary.isEmpty() ? "meridian" : binary, "test-server", "--stop-on-stdin-eof"));
    Stream.of(namespaces).forEach(name -> command.add("--namespace=" + name));
    Process process;
    try {
      process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException error) {
      throw new IOException(
          "put the program meridian in PATH, or set MERIDIAN_BINARY to its path", error);
    }
    CompletableFuture<Void> timeout = scheduleKill(process, START_TIMEOUT_SECONDS);
    Matcher endpoint = ENDPOINT.matcher(Objects.toString(process.inputReader().readLine(), ""));
    timeout.cancel(false);
    if (!endpoint.find()) {
      process.destroy();
      throw new IOException(command + " has not started; its standard error has the cause");
    }
    return new TestServer(process, endpoint.group(1));
  }

  /** Returns the configuration for {@code MeridianClient.connect}. */
  public ClientConfig getConfig() {
    return config;
  }

  /** Stops the server, which deletes its data. */
  @Override
  public void close() {
    CompletableFuture<Void> timeout = scheduleKill(process, STOP_TIMEOUT_SECONDS);
    process.destroy();
    process.onExit().join();
    timeout.cancel(false);
  }

  private static CompletableFuture<Void> scheduleKill(Process process, long delaySeconds) {
    return CompletableFuture.runAsync(
        process::destroyForcibly,
        CompletableFuture.delayedExecutor(delaySeconds, TimeUnit.SECONDS));
  }
}
