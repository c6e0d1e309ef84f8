package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingTest extends ServerFixture {
  private static final CallOptions OPTIONS = CallOptions.DEFAULT;

  @Test
  void listsEachLockOnceAcrossPages() throws Exception {
    Session session = client.createSession();
    List<String> names =
        IntStream.range(0, 2500).mapToObj(index -> "many/" + index).sorted().toList();
    names.stream()
        .map(
            name ->
                session.acquireAsync(List.of("test/" + name), OPTIONS.withWaitForAvailability()))
        .toList()
        .forEach(CompletableFuture::join);
    long token = session.acquire("test/rare").getToken();

    Listing<LockState> listing = client.listLocks("test", "many/", OPTIONS);
    List<LockState> locks = new ArrayList<>(listing.readPage());
    assertTrue(locks.size() < names.size());
    locks.addAll(listing.readAll());
    assertEquals(names, locks.stream().map(LockState::name).sorted().toList());
    assertEquals(List.of(), listing.readPage());
    assertEquals(token, client.listLocks("test", "rare", OPTIONS).readPage().get(0).token());
  }

  @Test
  void listsWaitersAndSessions() throws Exception {
    client.createSession(SessionOptions.DEFAULT.withLabel("holder")).acquire("test/queue");
    client
        .createSession(SessionOptions.DEFAULT.withLabel("waiter"))
        .acquireAsync(List.of("test/queue"), OPTIONS);
    waitUntil(() -> client.get("test/queue").waiterCount() == 1);

    List<WaiterState> waiters = client.listWaiters("test", "queue", OPTIONS).readAll();
    assertEquals(List.of("waiter"), waiters.stream().map(WaiterState::label).toList());
    SessionState session = client.listSessions("test", "wait", OPTIONS).readAll().get(0);
    assertEquals(waiters.get(0).sessionId(), session.sessionId());
    assertEquals(List.of(0, 1), List.of(session.lockCount(), session.waiterCount()));
    assertEquals(Duration.ofSeconds(10), session.requestedTtl());
  }

  @Test
  void reportsErrors() {
    assertFails(Code.NOT_FOUND, client.listLocks("missing", "", OPTIONS)::readAll);
    assertFails(Code.INVALID_ARGUMENT, () -> client.listLocks("test", "x".repeat(513), OPTIONS));
    client.close();
    assertFails(Code.CLOSED, client.listLocks("test", "", OPTIONS)::readAll);
  }
}
