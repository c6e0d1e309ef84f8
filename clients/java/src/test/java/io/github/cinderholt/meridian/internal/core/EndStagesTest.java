package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
  void reservedTimeDoesNotFallWithTheValidity() {
    addNotices(20_000);
    EndStages stages = new EndStages();
    assertEquals(3000, stages.getReservedMs(10_000, 0));
    assertEquals(3000, stages.getReservedMs(1000, 0));
  }

  @Test
  void reservedTimeLeavesRoomForSlowRenewals() {
    addNotices(20_000);
    assertEquals(200, new EndStages().getReservedMs(3000, 1600));
    assertEquals(0, new EndStages().getReservedMs(3000, 2000));
  }
}
