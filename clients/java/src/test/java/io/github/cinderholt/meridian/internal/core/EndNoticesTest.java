package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndNoticesTest {
  @Test
  void leadTimeDoesNotFallWithTheValidity() {
    CompletableFuture<Void> notice = new CompletableFuture<>();
    IntStream.range(0, 20_000).forEach(index -> EndNotices.countNotice(notice));
    try {
      EndNotices notices = new EndNotices();
      assertEquals(3000, notices.getLeadTimeMs(10_000));
      assertEquals(3000, notices.getLeadTimeMs(1000));
      assertEquals(300, new EndNotices().getLeadTimeMs(1000));
    } finally {
      notice.complete(null);
    }
  }
}
