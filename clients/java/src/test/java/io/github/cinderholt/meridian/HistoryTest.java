package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.HistoryRecord.EndCause;
import io.github.cinderholt.meridian.HistoryRecord.GapCause;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest extends ServerFixture {
  private static final CallOptions OPTIONS = CallOptions.DEFAULT;

  @Test
  void listsAndFollows() throws Exception {
    HistoryQuery query = HistoryQuery.ofLock("test/a");
    assertFails(Code.FAILED_PRECONDITION, client.listHistory(query, OPTIONS)::readAll);
    String binary = System.getenv().getOrDefault("MERIDIAN_BINARY", "meridian");
    String endpoints = "--endpoints=" + server.getConfig().endpoints().get(0);
    ProcessBuilder command =
        new ProcessBuilder(binary, "namespace", "set-history", "test", "1h", endpoints);
    assertEquals(0, command.start().waitFor());

    Session session = client.createSession(SessionOptions.DEFAULT.withLabel("audit"));
    Grant grant = session.acquire("test/a");
    session.acquire("test/b");
    List<HistoryRecord> records = client.listHistory(query, OPTIONS).readAll();
    assertTrue(records.get(0).isGap());
    assertEquals(GapCause.NOT_ENABLED, records.get(0).gapCause());
    HistoryRecord held = records.get(1);
    assertEquals(List.of(grant.getToken(), "audit"), List.of(held.token(), held.label()));
    assertNull(held.endedAt());
    HistoryQuery recent = HistoryQuery.ofPrefix("test/").withPeriod(Instant.now(), Instant.MAX);
    assertEquals(2, client.listHistory(recent, OPTIONS).readAll().size());

    String cursor = client.followHistory(query, "", OPTIONS).readUpdate().cursor();
    grant.release();
    List<HistoryRecord> ends = client.followHistory(query, cursor, OPTIONS).readUpdate().records();
    assertEquals(List.of(EndCause.RELEASED), ends.stream().map(HistoryRecord::endCause).toList());
    assertEquals(held.grantedAt(), ends.get(0).grantedAt());
  }
}
