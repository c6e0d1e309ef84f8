package io.github.cinderholt.meridian;

import java.time.Duration;
import java.util.List;

/**
 * The busiest and most contended locks of a namespace.
 *
 * @param interval the time that the counts cover
 * @param locks the first 20 by queue, rate, wait and hold, sorted by waiters, then total wait, then
 *     rejections
 * @param sources the busiest is first
 */
public record ContentionReport(
    Duration interval, List<LockContention> locks, List<TrafficSource> sources) {

  /**
   * Lower bounds for one lock. Counts and totals cover the waits and grants that ended in the
   * interval, and the maximums also the present ones.
   *
   * @param rejectionCount the tries that found the lock taken
   * @param waiterCount the present length of the queue
   */
  public record LockContention(
      String name,
      long grantCount,
      long rejectionCount,
      int waiterCount,
      long waitCount,
      Duration totalWait,
      Duration maxWait,
      long holdCount,
      Duration totalHold,
      Duration maxHold) {}

  /**
   * The acquisitions of one identity from one region. One with neither sums the sources beyond the
   * first 128.
   */
  public record TrafficSource(
      String region, String identity, long grantCount, long rejectionCount) {}
}
