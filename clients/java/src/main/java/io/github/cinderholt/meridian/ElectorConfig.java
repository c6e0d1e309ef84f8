package io.github.cinderholt.meridian;

import com.google.protobuf.ByteString;
import io.github.cinderholt.meridian.internal.core.Arguments;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * One instance's part in an election set.
 *
 * @param setPath the set, as {@code namespace/name}; election {@code e} is the lock {@code
 *     setPath/e}
 * @param elections those that this instance can lead
 * @param label names this instance; it should be unique in the set, and the same after a restart
 * @param value published with each election that this instance leads
 * @param weight this instance's share of the elections, relative to the others
 * @param priority only the candidates with the highest priority lead an election
 * @param preferredRegion among equal priorities, instances whose gateway is in this region lead
 * @param ttl that of the elector's session
 * @param shutdownTimeout bounds {@link Elector#close}; successors are awaited for half of it
 * @param releaseOnExit that of the elector's session; see {@link SessionOptions}
 * @param maxHandlerCount limits the elections of an elector with a thread for each campaign; more
 *     than 1,000 can learn of a loss too late
 */
public record ElectorConfig(
    String setPath,
    List<String> elections,
    String label,
    ByteString value,
    int weight,
    int priority,
    String preferredRegion,
    Duration ttl,
    Duration shutdownTimeout,
    boolean releaseOnExit,
    int maxHandlerCount) {
  private static final int MAX_WEIGHT = 1_000_000;

  public ElectorConfig {
    elections = List.copyOf(elections);
    Arguments.copyValue(value.toByteArray());
    Arguments.checkRange("weight", weight, 1, MAX_WEIGHT);
    Arguments.check(
        shutdownTimeout.toMillis() > 0, "shutdownTimeout (%s) must be positive", shutdownTimeout);
  }

  public static Builder builder(String setPath, String label) {
    return new Builder(setPath, label);
  }

  /** Starts with no elections, a weight of 1, a TTL of 10 s and a shutdown timeout of 20 s. */
  public static final class Builder {
    private final String setPath;
    private final String label;
    private List<String> elections = List.of();
    private ByteString value = ByteString.EMPTY;
    private int weight = 1;
    private int priority;
    private String preferredRegion = "";
    private Duration ttl = SessionOptions.DEFAULT.ttl();
    private Duration shutdownTimeout = Duration.ofSeconds(20);
    private boolean releaseOnExit;
    private int maxHandlerCount = 1000;

    private Builder(String setPath, String label) {
      this.setPath = setPath;
      this.label = label;
    }

    public Builder elections(Collection<String> elections) {
      this.elections = List.copyOf(elections);
      return this;
    }

    public Builder value(byte[] value) {
      this.value = ByteString.copyFrom(value);
      return this;
    }

    public Builder weight(int weight) {
      this.weight = weight;
      return this;
    }

    public Builder priority(int priority) {
      this.priority = priority;
      return this;
    }

    public Builder preferredRegion(String preferredRegion) {
      this.preferredRegion = preferredRegion;
      return this;
    }

    public Builder ttl(Duration ttl) {
      this.ttl = ttl;
      return this;
    }

    public Builder shutdownTimeout(Duration shutdownTimeout) {
      this.shutdownTimeout = shutdownTimeout;
      return this;
    }

    public Builder releaseOnExit(boolean releaseOnExit) {
      this.releaseOnExit = releaseOnExit;
      return this;
    }

    public Builder maxHandlerCount(int maxHandlerCount) {
      this.maxHandlerCount = maxHandlerCount;
      return this;
    }

    public ElectorConfig build() {
      return new ElectorConfig(
          setPath,
          elections,
          label,
          value,
          weight,
          priority,
          preferredRegion,
          ttl,
          shutdownTimeout,
          releaseOnExit,
          maxHandlerCount);
    }
  }
}
