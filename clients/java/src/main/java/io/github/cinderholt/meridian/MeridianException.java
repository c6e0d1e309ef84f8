package io.github.cinderholt.meridian;

import java.time.Duration;

/** Every failure of a call, other than an interruption. */
public final class MeridianException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The class of a failure. */
  public enum Code {
    /** A lock is taken. {@link Session#tryAcquire} returns an empty result instead. */
    LOCKED,
    /** The grant has expired or was revoked. Another process may hold the lock. */
    LOCK_LOST,
    /** The grant was released, or the token is not that of the current holder. */
    NOT_HELD,
    /** No gateway, or no owner of the namespace, is reachable. */
    UNAVAILABLE,
    /** A rate limit or a quota was reached. */
    RESOURCE_EXHAUSTED,
    /** An argument is malformed or exceeds a limit. */
    INVALID_ARGUMENT,
    /** The namespace does not exist. */
    NOT_FOUND,
    /** The client's identity lacks the right. */
    PERMISSION_DENIED,
    /**
     * The state does not allow the call, as when a release names a successor that is not waiting.
     */
    FAILED_PRECONDITION,
    /** {@link CallOptions#timeout} has elapsed. An acquisition is withdrawn. */
    TIMEOUT,
    /** The watch, session, elector or client is closed. */
    CLOSED,
    /**
     * An elector stops a campaign, because the election goes to another instance or was removed.
     */
    HANDOVER,
    /** A campaign still ran at its elector's shutdown timeout. The remaining grants expire. */
    SHUTDOWN_TIMEOUT,
    /** A fence has seen a later holder. Do not retry with the same token. */
    STALE_TOKEN,
    /** A status that this version does not know. */
    UNKNOWN
  }

  private final Code code;
  private final Duration retryAfter;

  public MeridianException(Code code, String detail) {
    this(code, detail, Duration.ZERO);
  }

  public MeridianException(Code code, String detail, Duration retryAfter) {
    super(code + ": " + detail);
    this.code = code;
    this.retryAfter = retryAfter;
  }

  /** Copies {@code original} with the stack trace of the current thread. */
  public MeridianException(MeridianException original) {
    super(original.getMessage());
    code = original.code;
    retryAfter = original.retryAfter;
  }

  public Code getCode() {
    return code;
  }

  /** Returns the delay that the server suggests before a retry, or zero. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
