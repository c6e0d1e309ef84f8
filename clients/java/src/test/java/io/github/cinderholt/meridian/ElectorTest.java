package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.github.cinderholt.meridian.MeridianException.Code;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ElectorTest extends ServerFixture {
  private final Map<String, String> leaders = new ConcurrentHashMap<>();
  private final Set<String> violations = ConcurrentHashMap.newKeySet();

  @Test
  void instancesShareElectionsAndHandThemOver() throws Exception {
    Elector first = startInstance("first");
    waitUntil(() -> leaders.size() == 4);
    try (Elector second = startInstance("second")) {
      waitUntil(() -> leaders.containsValue("second"));
      first.close();
      assertFalse(leaders.containsValue("first"));
      waitUntil(() -> leaders.size() == 4);
      assertFails(Code.INVALID_ARGUMENT, () -> second.setElections(List.of("line\nbreak")));
      second.setElections(List.of("a", "e"));
      waitUntil(() -> leaders.equals(Map.of("a", "second", "e", "second")));
    }
    assertEquals(Map.of(), leaders);
    assertEquals(Set.of(), violations);
  }

  @Test
  void stopInterruptsHandler() throws Exception {
    CountDownLatch leads = new CountDownLatch(1);
    Campaign.Handler handler =
        campaign -> {
          campaign.awaitLeadership();
          leads.countDown();
          Thread.sleep(Long.MAX_VALUE);
        };
    try (Elector elector = client.startElector(createConfig("worker", "a"), handler)) {
      leads.await();
    }
    assertFalse(client.get(path + "/a").held());
  }

  @Test
  void clientCloseDoesNotReleaseElectionWhoseWorkContinues() throws Exception {
    CompletableFuture<Lease> term = new CompletableFuture<>();
    CompletableFuture<Void> mayReturn = new CompletableFuture<>();
    MeridianClient other = MeridianClient.connect(server.getConfig());
    other.startElector(
        createConfig("worker", "a"),
        campaign -> {
          term.complete(campaign.awaitLeadership());
          mayReturn.join();
        });
    Lease lease = term.get();
    assertFails(Code.TIMEOUT, other::close);
    assertFalse(lease.isValid());
    assertEquals(lease.getToken(), client.get(lease.getPath()).token());
    mayReturn.complete(null);
  }

  private ElectorConfig createConfig(String label, String... elections) {
    return ElectorConfig.builder(path, label).elections(List.of(elections)).build();
  }

  private Elector startInstance(String label) throws InterruptedException {
    return client.startElector(
        createConfig(label, "a", "b", "c", "d"), campaign -> runCampaign(label, campaign));
  }

  private void runCampaign(String label, Campaign campaign) throws InterruptedException {
    Lease lease = campaign.awaitLeadership();
    if (leaders.putIfAbsent(campaign.getElection(), label) != null) {
      violations.add(lease.getPath() + " has two leaders");
    }
    campaign.awaitStop();
    if (client.get(lease.getPath()).token() != lease.getToken() || !lease.isValid()) {
      violations.add(lease.getPath() + " was released before its work stopped");
    }
    leaders.remove(campaign.getElection());
  }
}
