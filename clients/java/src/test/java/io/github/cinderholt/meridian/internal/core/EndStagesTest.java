package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.SessionOptions;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
  void stagesStartBeforeTheDeadline() {
    addNotices(1900);
    assertEquals(760, new EndStages().getReservedMs(10_000, 0), 30);
    addNotices(5100);
    assertEquals(2800, new EndStages().getReservedMs(10_000, 0), 30);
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

  @Test
  void thousandsOfEndStagesPrecedeTheFastTakeover() {
    final double threadStartMs = 0.4;
    final long leaseMs = 3500;
    EndStages stages = new EndStages();
    stages.getReservedMs(leaseMs, 0);
    AtomicInteger stageCount = new AtomicInteger();
    assertThrows(
        MeridianException.class,
        () -> {
          for (; stageCount.get() < 7000; stageCount.incrementAndGet()) {
            stages.admitFuture();
            addNotices(1);
          }
        });
    assertTrue(stageCount.get() >= 3500, stageCount + " stages are accepted");
    double availableMs = stages.getReservedMs(leaseMs, 0) + 0.22 * leaseMs;
    assertTrue(availableMs >= stageCount.get() * threadStartMs);
  }

  @Test
  void onlyFuturesFromLongerLeaseMakeItTooShort() {
    EndStages withFutures = new EndStages();
    EndStages withoutFutures = new EndStages();
    List<EndStages> sessions = List.of(withFutures, withoutFutures);
    sessions.forEach(stages -> stages.getReservedMs(10_000, 0));
    withFutures.admitFuture();
    addNotices(3000);
    sessions.forEach(stages -> stages.getReservedMs(1000, 0));
    assertFalse(withFutures.isLeaseTooShort());
    addNotices(4000);
    assertTrue(withFutures.isLeaseTooShort());
    assertFalse(withoutFutures.isLeaseTooShort());
  }

  @Test
  @Timeout(60)
  void shorterLeaseEndsGrantsWhoseStagesWouldBeLate() throws Exception {
    ClientState client = new ClientState();
    Channel channel = client.getChannel();
    Scheduler scheduler = channel.getScheduler();
    BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    scheduler.runLocked(
        () -> channel.setConnected(requests::add, null, Response.getDefaultInstance()));
    Response.Builder response =
        Response.newBuilder().setToken(5).setIncarnation(7).setValidityMs(4000);
    ClientSession session = new ClientSession(client, SessionOptions.DEFAULT);
    final var acquisition = session.acquireAsync(List.of("test/a"), CallOptions.DEFAULT);
    response.setId(requests.take().getId());
    scheduler.runLocked(() -> channel.handleResponse(response.build()));
    CompletableFuture<MeridianException> end = acquisition.get().onEnd();
    addNotices(4000);
    response.setValidityMs(3500).addRenewals(1);
    while (!end.isDone()) {
      Request request = requests.poll(10, TimeUnit.MILLISECONDS);
      if (request != null && request.getOperation() == Operation.OPERATION_RENEW) {
        response.setId(request.getId());
        scheduler.runLocked(() -> channel.handleResponse(response.build()));
      }
    }
    assertTrue(end.get().getMessage().contains("addEndListener"), end.get().getMessage());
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
