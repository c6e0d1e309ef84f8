package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.fence.ValkeyServer;
import java.io.BufferedReader;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import redis.clients.jedis.Jedis;

/**
 * Runs each adapter in its framework, and checks the order of a holder's and a successor's work.
 */
class FaultTest extends ServerFixture {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  static Stream<Arguments> listCases() {
    return Stream.of(Application.values())
        .flatMap(
            application ->
                Stream.of(NAMESPACE, FAST_NAMESPACE)
                    .map(namespace -> Arguments.of(application, namespace)));
  }

  private Application.Work createWork(String worker) {
    return new Application.Work(event -> events.add(worker + " " + event));
  }

  private long takeStart(String worker) throws InterruptedException {
    return parseToken(worker + " start ", events.take());
  }

  private static long parseToken(String expectedPrefix, String event) {
    assertTrue(event.startsWith(expectedPrefix), "expected " + expectedPrefix + ", got " + event);
    return Long.parseLong(event.substring(expectedPrefix.length()));
  }

  private static void sendSignal(String signal, Process process) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", signal, "" + process.pid()).start().waitFor());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void cutOffHolderStopsBeforeItsSuccessorStarts(Application application, String namespace)
      throws Exception {
    SessionOptions options =
        namespace.equals(FAST_NAMESPACE) ? SessionOptions.DEFAULT : Application.SHORT_TTL;
    try (Proxy proxy = new Proxy();
        AutoCloseable first =
            application.start(
                proxy.client.createSession(options), namespace, name, createWork("first"))) {
      long firstToken = takeStart("first");
      long secondToken;
      try (AutoCloseable second =
          application.start(session, namespace, name, createWork("second"))) {
        proxy.setCut(true);
        assertEquals("first stop", events.take());
        secondToken = takeStart("second");
        assertTrue(secondToken > firstToken);
        proxy.setCut(false);
        assertFails(
            Code.NOT_HELD,
            () -> client.validateToken(namespace + "/" + name, firstToken, CallOptions.DEFAULT));
      }
      assertEquals("second stop", events.take());
      assertTrue(takeStart("first") > secondToken);
    }
  }

  @ParameterizedTest
  @EnumSource
  void closedHolderStopsBeforeAWaiterIsGranted(Application application) throws Exception {
    try (AutoCloseable first = application.start(session, NAMESPACE, name, createWork("first"))) {
      takeStart("first");
      session
          .acquireAsync(List.of(path), CallOptions.DEFAULT)
          .thenRun(() -> events.add("waiter granted"));
      waitUntil(() -> client.get(path).waiterCount() == 1);
    }
    assertEquals("first stop", events.take());
    assertEquals("waiter granted", events.take());
  }

  @ParameterizedTest
  @EnumSource
  void holderStopsBeforeItsClosedClientFreesTheLock(Application application) throws Exception {
    try (MeridianClient holder = MeridianClient.connect(SERVER.getConfig());
        AutoCloseable first =
            application.start(holder.createSession(), NAMESPACE, name, createWork("first"))) {
      takeStart("first");
      session
          .acquireAsync(List.of(path), CallOptions.DEFAULT)
          .thenRun(() -> events.add("waiter granted"));
      waitUntil(() -> client.get(path).waiterCount() == 1);
      holder.close();
      assertEquals("first stop", events.take());
      assertEquals("waiter granted", events.take());
    }
  }

  @ParameterizedTest
  @EnumSource
  void pausedHolderCannotWriteAfterItsSuccessor(Application application) throws Exception {
    try (ValkeyServer valkey = new ValkeyServer();
        Jedis jedis = valkey.connect()) {
      Process first =
          createJvm(
                  Application.class.getName(),
                  application.name(),
                  NAMESPACE,
                  name,
                  "" + valkey.getPort())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try (BufferedReader output = first.inputReader()) {
        long firstToken = parseToken("start ", output.readLine());
        first.outputWriter().append(firstToken + "\n").flush();
        assertEquals("written", output.readLine());
        sendSignal("-STOP", first);
        try (AutoCloseable second =
            application.start(session, NAMESPACE, name, createWork("second"))) {
          long secondToken = takeStart("second");
          Application.writeToken(jedis, path, secondToken);
          first.outputWriter().append(firstToken + "\n").flush();
          sendSignal("-CONT", first);
          assertEquals(Set.of("stop", "STALE_TOKEN"), Set.of(output.readLine(), output.readLine()));
          assertEquals(List.of("" + firstToken, "" + secondToken), jedis.lrange("ledger", 0, -1));
        }
      } finally {
        first.destroyForcibly();
      }
    }
  }
}
