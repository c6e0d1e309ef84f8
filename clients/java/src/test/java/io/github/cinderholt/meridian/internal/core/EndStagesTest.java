package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.SessionOptions;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EndStagesTest {
  private final CompletableFuture<Void> notice = new CompletableFuture<>();

  private void addNotices(int count) {
    IntStream.range(0, count).forEach(index -> EndStages.countNotice(notice));
  }

  @AfterEach
  void completeNotices() {
    notice.complete(null);
  }

  @Test
  void onlyThousandsOfStagesReserveTime() {
    addNotices(1900);
    assertEquals(0, new EndStages().getReservedMs(10_000, 0));
    addNotices(5100);
    assertEquals(2000, new EndStages().getReservedMs(10_000, 0), 30);
  }

  @Test
  void reservedTimeFallsToThatOfTheFastPolicyAndNoFurther() {
    addNotices(20_000);
    EndStages stages = new EndStages();
    assertEquals(3000, stages.getReservedMs(10_000, 0));
    assertEquals(1500, stages.getReservedMs(5000, 0));
    assertEquals(1050, stages.getReservedMs(3500, 0));
    assertEquals(1050, stages.getReservedMs(1000, 0));
  }

  /** Expected to fail: docs/known-issues/thousands-of-end-stages-precede-a-fast-takeover.md. */
  @Test
  void thousandsOfEndStagesPrecedeTheFastTakeover() {
    final int stageCount = 7000;
    final double threadStartMs = 0.4;
    final long leaseMs = 3500;
    addNotices(stageCount);
    double availableMs = new EndStages().getReservedMs(leaseMs, 0) + 0.22 * leaseMs;
    assertThrows(
        AssertionError.class,
        () -> assertTrue(availableMs >= stageCount * threadStartMs),
        "unexpected pass: make this an ordinary test, and delete its page in docs/known-issues");
  }

  @Test
  void reservedTimeLeavesRoomForSlowRenewals() {
    addNotices(20_000);
    assertEquals(200, new EndStages().getReservedMs(3000, 1600));
    assertEquals(0, new EndStages().getReservedMs(3000, 2000));
  }

  @Test
  @Timeout(60)
  void sessionIsAbandonedOnlyAfterTheReservedTime() throws Exception {
    final int validityMs = 3000;
    final int maxAbandonmentLeadMs = 50;
    addNotices(20_000);
    ClientState client = new ClientState();
    Channel channel = client.getChannel();
    Scheduler scheduler = channel.getScheduler();
    BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    scheduler.runLocked(
        () -> channel.setConnected(requests::add, null, Response.getDefaultInstance()));
    Response.Builder response =
        Response.newBuilder().setToken(5).setIncarnation(7).setValidityMs(validityMs);
    ClientSession session = new ClientSession(client, SessionOptions.DEFAULT);

    final long earliestDeadline = BootClock.now() + validityMs;
    session.acquireAsync(List.of("test/a"), CallOptions.DEFAULT);
    response.setId(requests.take().getId());
    scheduler.runLocked(() -> channel.handleResponse(response.build()));
    Request request = requests.take();
    while (request.getOperation() != Operation.OPERATION_ABANDON_SESSION) {
      request = requests.take();
    }
    long leadMs = earliestDeadline - BootClock.now();
    assertTrue(leadMs <= maxAbandonmentLeadMs, "the lead is " + leadMs + " ms");
  }
}
