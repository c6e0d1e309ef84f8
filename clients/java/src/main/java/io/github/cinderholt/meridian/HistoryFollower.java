package io.github.cinderholt.meridian;

import java.util.List;

/** Reads the starts and ends of grants in their order. Use it from one thread. */
@FunctionalInterface
public interface HistoryFollower {
  /**
   * One step.
   *
   * @param records has each grant without an end at its start, and complete at its end
   * @param cursor continues after the records, at any gateway, and after moves and takeovers
   * @param current whether the records end with the latest event
   */
  record Update(List<HistoryRecord> records, String cursor, boolean current) {}

  /**
   * Waits for events, except that it returns when it has first caught up. After a failure, another
   * call misses no event and repeats none.
   */
  Update readUpdate() throws InterruptedException;
}
