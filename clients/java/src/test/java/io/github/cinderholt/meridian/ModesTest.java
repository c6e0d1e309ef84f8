package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.fence.Claim;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModesTest extends ServerFixture {
  private static final CallOptions OPTIONS = CallOptions.DEFAULT;

  @Test
  void readsAndListsEachReader() throws Exception {
    Session session = client.createSession(SessionOptions.DEFAULT.withLabel("audit"));
    Grant first = session.acquireShared(path);
    Grant second = session.acquire(List.of(path), OPTIONS.withShared().withTimeout(Duration.ZERO));
    assertEquals(new Claim(second.getToken(), true, 0, 0), Claim.of(second));

    LockState state = client.get(path);
    assertEquals(2, state.holderCount());
    assertEquals(second.getToken(), state.newestToken());
    for (List<HolderState> holders :
        List.of(state.holders(), client.listHolders("test", state.name(), OPTIONS).readAll())) {
      assertEquals(
          List.of(first.getToken(), second.getToken()),
          holders.stream().map(HolderState::token).sorted().toList());
      HolderState holder = holders.get(0);
      assertEquals(
          List.of(state.name(), "audit", true),
          List.of(holder.name(), holder.label(), holder.shared()));
    }
  }

  @Test
  void validatesAPermitWithItsSlot() throws Exception {
    Session session = client.createSession();
    session.acquirePermit(path, 2);
    Grant permit = session.acquirePermit(path, 2);
    assertEquals(new Claim(permit.getToken(), false, 2, 1), Claim.of(permit));
    PermitValidity result = client.validatePermit(path, permit.getToken(), 2, OPTIONS);
    assertEquals(1, result.slot());
    assertTrue(result.validity().toMillis() > 0);

    session.acquireAsync(List.of(path), OPTIONS.withPermits(2));
    waitUntil(() -> client.get(path).waiterCount() == 1);
    assertEquals(2, client.listWaiters("test", "", OPTIONS).readAll().get(0).permits());
  }

  @Test
  void rejectsInvalidModes() {
    Session session = client.createSession();
    assertFails(Code.INVALID_ARGUMENT, () -> session.acquirePermit(path, 0));
    assertFails(
        Code.INVALID_ARGUMENT, () -> session.campaign(path, new byte[0], OPTIONS.withShared()));
  }
}
