package io.github.cinderholt.meridian.spring;

import io.github.cinderholt.meridian.locks.FencedLock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.springframework.integration.support.locks.DistributedLock;

/** A {@link FencedLock} for Spring. It ignores a TTL: the session renews it until the unlock. */
public final class FencedDistributedLock extends FencedLock implements DistributedLock {
  FencedDistributedLock(FencedLock original, boolean delaysRelease) {
    super(original, delaysRelease);
  }

  CompletableFuture<Void> getInitiatorRelease() {
    return getDelayedRelease();
  }

  @Override
  public void lock(Duration ttl) {
    lock();
  }

  @Override
  public boolean tryLock(Duration waitTime, Duration ttl) throws InterruptedException {
    return tryLock(TimeUnit.NANOSECONDS.convert(waitTime), TimeUnit.NANOSECONDS);
  }
}
