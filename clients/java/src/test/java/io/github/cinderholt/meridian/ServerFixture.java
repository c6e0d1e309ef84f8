package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.testing.TestServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** Gives a test class a server, and each test a client and a lock path. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class ServerFixture {
  TestServer server;
  MeridianClient client;
  String path;

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  static void assertFails(Code expected, Executable call) {
    assertEquals(expected, assertThrows(MeridianException.class, call).getCode());
  }

  @BeforeAll
  void startServer() throws IOException {
    server = TestServer.start();
  }

  @AfterAll
  void stopServer() {
    server.close();
  }

  @BeforeEach
  void connectClient(TestInfo test) throws InterruptedException {
    client = MeridianClient.connect(server.getConfig());
    path = "test/" + test.getDisplayName();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }
}
