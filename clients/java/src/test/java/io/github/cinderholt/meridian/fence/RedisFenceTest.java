package io.github.cinderholt.meridian.fence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

@Timeout(120)
class RedisFenceTest {
  /** A token that a cluster has issued. Its neighbors round to the same double. */
  private static final long TOKEN = 1799544679595577842L;

  private static final String APPEND = "return redis.call('RPUSH', KEYS[1], ARGV[1])";

  private ValkeyServer server;
  private Jedis jedis;
  private RedisFence fence;

  @BeforeEach
  void startServer() throws IOException {
    server = new ValkeyServer();
    jedis = server.connect();
    fence = new RedisFence(jedis::eval, jedis::configGet);
  }

  @AfterEach
  void stopServer() {
    if (server != null) {
      jedis.close();
      server.close();
    }
  }

  private Object appendToken(long token, String... locks) {
    return fence.runScript(List.of(locks), token, APPEND, List.of("ledger"), List.of("entry"));
  }

  private static void assertRejected(Code expected, Executable call) {
    assertEquals(expected, assertThrows(MeridianException.class, call).getCode());
  }

  @Test
  void fencesReadersAndPermits() {
    List<String> locks = List.of("a/b");
    Claim reader = new Claim(TOKEN + 1, true, 0, 0);
    fence.advanceMark(locks, reader);
    fence.advanceMark(locks, new Claim(TOKEN, true, 0, 0));
    fence.advanceMark(locks, new Claim(TOKEN + 3, false, 2, 1));
    fence.advanceMark(locks, new Claim(TOKEN + 2, false, 2, 0));
    assertRejected(
        Code.STALE_TOKEN, () -> fence.advanceMark(locks, new Claim(TOKEN + 2, false, 2, 1)));
    assertRejected(Code.STALE_TOKEN, () -> fence.advanceMark(locks, reader));
  }

  @Test
  void rejectsATokenBelowTheMarkByOne() {
    assertEquals(1L, appendToken(TOKEN, "a/zürich"));
    fence.advanceMark(List.of("a/zürich", "a/other"), TOKEN + 1);
    assertRejected(Code.STALE_TOKEN, () -> appendToken(TOKEN, "a/zürich"));
    assertRejected(Code.STALE_TOKEN, () -> appendToken(TOKEN, "a/new", "a/other"));
    assertEquals(2L, appendToken(TOKEN + 1, "a/zürich"));
    assertEquals(Long.toString(TOKEN + 1), jedis.get("meridian:fence:a/zürich"));
  }

  @Test
  void rejectsInvalidArguments() {
    assertRejected(Code.INVALID_ARGUMENT, () -> appendToken(0, "a/b"));
    assertRejected(Code.INVALID_ARGUMENT, () -> appendToken(TOKEN, ""));
    assertRejected(Code.INVALID_ARGUMENT, () -> appendToken(TOKEN));
    assertEquals(Set.of("meridian:fence:"), jedis.keys("*"));
    RedisFence pipelined = new RedisFence(jedis.pipelined()::eval, jedis::configGet);
    assertRejected(Code.INVALID_ARGUMENT, () -> pipelined.advanceMark(List.of("a/b"), TOKEN));
  }

  @Test
  void passesOnTheErrorOfTheScript() {
    String script = "return redis.error_reply('NO funds')";
    assertThrows(
        JedisDataException.class,
        () -> fence.runScript(List.of("a/b"), TOKEN, script, List.of(), List.of()));
  }

  @Test
  void rejectsAServerThatLosesMarks() {
    jedis.configSet("appendfsync", "everysec");
    assertRejected(Code.FAILED_PRECONDITION, () -> appendToken(TOKEN, "a/b"));
    jedis.configSet("appendfsync", "always");
    jedis.configSet("appendonly", "no");
    assertRejected(Code.FAILED_PRECONDITION, () -> appendToken(TOKEN, "a/b"));
    assertEquals(Set.of("meridian:fence:"), jedis.keys("*"));
    RedisFence.allowMarkLoss(jedis::eval).advanceMark(List.of("a/b"), TOKEN);
  }

  @Test
  void rejectsAnEmptyServer() {
    jedis.flushAll();
    assertRejected(Code.FAILED_PRECONDITION, () -> appendToken(TOKEN, "a/b"));
  }

  @Test
  void rejectsAServerThatEvictsMarks() {
    jedis.configSet("maxmemory-policy", "allkeys-lru");
    assertRejected(Code.FAILED_PRECONDITION, () -> appendToken(TOKEN, "a/b"));
  }
}
