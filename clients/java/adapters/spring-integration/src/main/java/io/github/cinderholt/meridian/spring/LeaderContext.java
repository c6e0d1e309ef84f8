package io.github.cinderholt.meridian.spring;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.locks.internal.Hold;
import org.springframework.integration.leader.Context;

/** One term of a {@link MeridianLeaderInitiator}. Any thread may call it. */
public final class LeaderContext implements Context {
  private final String role;
  private final String path;

  /** Null before the first term. */
  private final Hold hold;

  LeaderContext(String role, String path, Hold hold) {
    this.role = role;
    this.path = path;
    this.hold = hold;
  }

  /** Reads the clock, so the result is correct after a pause. It never becomes true again. */
  @Override
  public boolean isLeader() {
    return hold != null && hold.getStopCause() == null;
  }

  /** Ends this term. The initiator then campaigns again, behind the other candidates. */
  @Override
  public void yield() {
    if (hold != null) {
      hold.stop(new MeridianException(Code.NOT_HELD, "the leader of " + path + " has resigned"));
    }
  }

  @Override
  public String getRole() {
    return role;
  }

  /** Returns {@code namespace/role}, which identifies the election to a fence. */
  public String getPath() {
    return path;
  }

  /** Returns the term's fencing token, or throws a {@link MeridianException} once it has ended. */
  public long getToken() {
    if (hold == null) {
      throw new MeridianException(Code.NOT_HELD, "this candidate has not won " + path);
    }
    return hold.getToken();
  }

  @Override
  public String toString() {
    return "LeaderContext[path=" + path + ", isLeader=" + isLeader() + "]";
  }
}
