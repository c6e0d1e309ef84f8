package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.spring.FencedDistributedLock;
import io.github.cinderholt.meridian.spring.LeaderContext;
import io.github.cinderholt.meridian.spring.MeridianLeaderInitiator;
import io.github.cinderholt.meridian.spring.MeridianLockRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.springframework.integration.aggregator.AggregatingMessageHandler;
import org.springframework.integration.aggregator.DefaultAggregatingMessageGroupProcessor;
import org.springframework.integration.channel.QueueChannel;
import org.springframework.integration.leader.Candidate;
import org.springframework.integration.leader.Context;
import org.springframework.integration.leader.DefaultCandidate;
import org.springframework.integration.support.MessageBuilder;
import org.springframework.integration.support.leader.LockRegistryLeaderInitiator;
import org.springframework.integration.support.locks.LockRegistry;

class SpringIntegrationTest extends ServerFixture {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  /** Reports its callbacks, and runs {@code body} in onGranted. */
  private Candidate createCandidate(String id, Callable<?> body) {
    return new DefaultCandidate(id, name) {
      @Override
      public void onGranted(Context context) {
        events.add(id + " granted");
        try {
          body.call();
        } catch (InterruptedException error) {
          events.add(id + " interrupted");
        } catch (Exception error) {
          throw new IllegalStateException(error);
        }
      }

      @Override
      public void onRevoked(Context context) {
        events.add(id + " revoked " + context.isLeader() + " " + Thread.interrupted());
      }
    };
  }

  private MeridianLeaderInitiator startInitiator(String id, Callable<?> body) {
    MeridianLeaderInitiator initiator =
        new MeridianLeaderInitiator(session, NAMESPACE, createCandidate(id, body));
    initiator.start();
    return initiator;
  }

  private void assertEvents(String... expected) throws InterruptedException {
    for (String event : expected) {
      assertEquals(event, events.take());
    }
  }

  @Test
  void aggregatorUsesTheRegistry() throws Exception {
    MeridianLockRegistry registry = new MeridianLockRegistry(session, NAMESPACE);
    AggregatingMessageHandler aggregator =
        new AggregatingMessageHandler(new DefaultAggregatingMessageGroupProcessor());
    QueueChannel output = new QueueChannel();
    aggregator.setLockRegistry(registry);
    aggregator.setOutputChannel(output);
    for (int index = 0; index < 20; index++) {
      MessageBuilder<Integer> builder = MessageBuilder.withPayload(index);
      builder.pushSequenceDetails(name, index + 1, 20);
      startThread(
          () -> {
            aggregator.handleMessage(builder.build());
            return null;
          });
    }
    assertEquals(20, Set.copyOf((List<?>) output.receive().getPayload()).size());
  }

  @Test
  void lockOutlastsItsTtlAndIsFreeAfterTheUnlock() throws Exception {
    MeridianLockRegistry registry = new MeridianLockRegistry(session, NAMESPACE);
    FencedDistributedLock lock = registry.obtain(UUID.fromString(name));
    lock.lock(Duration.ofNanos(1));
    assertTrue(registry.obtain(name).tryLock(Duration.ZERO, Duration.ofDays(7)));
    assertEquals(client.get(path).token(), registry.executeLocked(name, lock::getToken));
    lock.unlock();
    lock.unlock();
    assertFalse(client.get(path).held());
    assertFails(Code.INVALID_ARGUMENT, () -> registry.obtain(new Object()));
  }

  @Test
  void springInitiatorKeepsItsTermWithDefaultSettingsUntilItYields() throws Exception {
    MeridianLockRegistry registry = new MeridianLockRegistry(session, FAST_NAMESPACE);
    LockRegistryLeaderInitiator initiator =
        new LockRegistryLeaderInitiator(registry, createCandidate("first", () -> null));
    initiator.start();
    assertEvents("first granted");
    session
        .acquireAsync(List.of(FAST_NAMESPACE + "/" + name), CallOptions.DEFAULT)
        .thenRun(() -> events.add("waiter granted"));
    assertNull(events.poll(4, TimeUnit.SECONDS)); // Longer than one validity.
    initiator.getContext().yield();
    assertEvents("first revoked false false", "waiter granted");
    initiator.stop();
  }

  /** Adds {@code depth} frames to the call stack, as the interceptors of a proxy do. */
  private static Lock obtainAtDepth(MeridianLockRegistry registry, Object key, int depth) {
    return depth == 0 ? registry.obtain(key) : obtainAtDepth(registry, key, depth - 1);
  }

  @Test
  void springInitiatorIsRecognizedBehindDecorators() throws Exception {
    MeridianLockRegistry registry =
        new MeridianLockRegistry(session, NAMESPACE, Duration.ofSeconds(4));
    LockRegistry<Lock> decorator = key -> obtainAtDepth(registry, key, 100);
    LockRegistryLeaderInitiator initiator =
        new LockRegistryLeaderInitiator(decorator, createCandidate("first", () -> null));
    initiator.start();
    assertEvents("first granted");
    initiator.stop();
    assertTrue(events.take().startsWith("first revoked"));
    assertTrue(client.get(path).held());
    client.close(); // It must not time out while it waits for the delayed release.
  }

  @Test
  void yieldInterruptsABlockedCandidateAndElectsTheNext() throws Exception {
    MeridianLeaderInitiator first = startInitiator("first", new CompletableFuture<>()::get);
    assertEvents("first granted");
    LeaderContext term = first.getContext();
    assertEquals("first", client.get(term.getPath()).value().toStringUtf8());
    assertEquals(client.get(path).token(), term.getToken());
    MeridianLeaderInitiator second = startInitiator("second", () -> null);
    waitUntil(() -> client.get(path).waiterCount() == 1);
    assertFalse(second.getContext().isLeader());
    term.yield();
    assertEvents("first interrupted", "first revoked false false", "second granted");
    second.stop();
    assertEvents("second revoked false false", "first granted");
    assertFails(Code.NOT_HELD, term::getToken);
    assertTrue(first.getContext().isLeader());
    first.stop();
    assertFalse(client.get(path).held());
  }

  @Test
  void failedCandidateResignsAndCampaignsAgain() throws Exception {
    AtomicInteger termCount = new AtomicInteger();
    MeridianLeaderInitiator initiator =
        startInitiator("first", () -> 1 / termCount.getAndIncrement());
    assertEvents("first granted", "first revoked false false", "first granted");
    initiator.stop();
  }

  @Test
  void initiatorRestartsAndEndsWithItsSession() throws Exception {
    MeridianLeaderInitiator initiator;
    try (Grant other = session.acquire(path)) {
      initiator = startInitiator("first", () -> null);
      waitUntil(() -> client.get(path).waiterCount() == 1);
      initiator.stop();
      assertFalse(initiator.isRunning());
      waitUntil(() -> client.get(path).waiterCount() == 0);
    }
    initiator.start();
    assertEvents("first granted");
    session.close();
    assertEvents("first revoked false false");
    waitUntil(() -> !initiator.isRunning());
  }
}
