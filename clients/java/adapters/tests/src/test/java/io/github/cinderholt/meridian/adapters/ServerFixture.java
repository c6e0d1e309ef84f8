package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.testing.TestServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;

/**
 * Gives each test a client and a lock name. All tests share one server, which ends with the JVM.
 */
abstract class ServerFixture {
  static final String NAMESPACE = "test";
  static final String FAST_NAMESPACE = "fast";
  static final TestServer SERVER = startServer();
  static final String ENDPOINT = SERVER.getConfig().endpoints().get(0);

  final String name = UUID.randomUUID().toString();
  final String path = NAMESPACE + "/" + name;
  MeridianClient client;
  Session session;

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  static MeridianException assertFails(Code expected, Executable call) {
    MeridianException error = assertThrows(MeridianException.class, call);
    assertEquals(expected, error.getCode(), error.getMessage());
    return error;
  }

  static <T> Future<T> startThread(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    new Thread(future).start();
    return future;
  }

  /** Runs a command of the program meridian against the server, and returns its output. */
  static String runCommand(String endpoint, String... arguments) {
    String binary = System.getenv().getOrDefault("MERIDIAN_BINARY", "meridian");
    ProcessBuilder builder = new ProcessBuilder(binary, "--endpoints=" + endpoint);
    builder.command().addAll(1, List.of(arguments));
    try {
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes());
      assertEquals(0, process.onExit().join().exitValue(), output);
      return output;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Prepares a JVM with the class path of the tests. */
  static ProcessBuilder createJvm(String... arguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(java, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("MERIDIAN_ENDPOINTS", ENDPOINT);
    return builder;
  }

  private static TestServer startServer() {
    try {
      TestServer server = TestServer.start(NAMESPACE, "us-east");
      String endpoint = server.getConfig().endpoints().get(0);
      runCommand(endpoint, "namespace", "create", FAST_NAMESPACE, "--policy=fast");
      return server;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @BeforeEach
  void connectClient() throws InterruptedException {
    client = MeridianClient.connect(SERVER.getConfig());
    session = client.createSession();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }
}
