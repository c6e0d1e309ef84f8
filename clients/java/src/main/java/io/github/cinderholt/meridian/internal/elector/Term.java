package io.github.cinderholt.meridian.internal.elector;

import io.github.cinderholt.meridian.Lease;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.internal.core.HeldGrant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The lease of a campaign. Unlike its grant, it ends as soon as an operator revokes it. */
final class Term implements Lease {
  final HeldGrant grant;
  private volatile MeridianException revocation;

  Term(HeldGrant grant) {
    this.grant = grant;
  }

  boolean isRevoked() {
    return revocation != null;
  }

  void revoke(MeridianException cause) {
    revocation = cause;
    grant.reportLoss(cause, false);
  }

  @Override
  public long getToken() {
    return grant.getToken();
  }

  @Override
  public String getPath() {
    return grant.getPath();
  }

  @Override
  public Duration getRemaining() {
    // In this order, no renewal after a revocation can count.
    Duration remaining = grant.getRemaining();
    return isRevoked() ? Duration.ZERO : remaining;
  }

  @Override
  public void proclaim(byte[] value) throws InterruptedException {
    if (isRevoked()) {
      throw new MeridianException(revocation);
    }
    grant.proclaim(value);
  }

  @Override
  public CompletableFuture<Void> proclaimAsync(byte[] value) {
    return isRevoked() ? CompletableFuture.failedFuture(revocation) : grant.proclaimAsync(value);
  }
}
