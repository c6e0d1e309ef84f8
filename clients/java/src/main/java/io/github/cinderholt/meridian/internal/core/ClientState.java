package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;

/** What the sessions of one client share. */
public final class ClientState {
  private final Channel channel = new Channel();
  final Renewer renewer = new Renewer(channel);

  /** Those with namespace sessions. Any other needs no close, and may be garbage collected. */
  final Set<ClientSession> activeSessions = new HashSet<>();

  /** The unfinished waits of closing sessions for their holders to stop. */
  private final Set<Outcome<Void>> closeDelays = new HashSet<>();

  /** Opens when the close starts. It needs no mutex. */
  final CountDownLatch closed = new CountDownLatch(1);

  private MeridianException closeCause;

  public Channel getChannel() {
    return channel;
  }

  /** Throws if no further call may start. */
  public void checkAdmission() {
    checkOpen();
    channel.checkCapacity();
  }

  /** Fails all calls, and starts to close every session that is not in {@code excluded}. */
  public List<Outcome<Void>> startClose(List<ClientSession> excluded) {
    closeCause = new MeridianException(Code.CLOSED, "the client is closed");
    closed.countDown();
    channel.failCalls(closeCause);
    return List.copyOf(activeSessions).stream()
        .filter(session -> !excluded.contains(session))
        .map(ClientSession::startClose)
        .toList();
  }

  /** Returns an outcome that completes once no closing session waits for a holder. */
  public Outcome<Void> combineCloseDelays() {
    return Outcome.combine(channel.getScheduler(), List.copyOf(closeDelays));
  }

  /** Ends the namespace sessions that are left, which the server then expires. */
  public void finishClose() {
    renewer.close(closeCause);
  }

  /** Ends all grants after {@code failure}. The server expires them, and acquisitions restart. */
  public void resetSessions(Throwable failure) {
    renewer.reset(new MeridianException(Code.LOCK_LOST, "the client was reset after " + failure));
  }

  void addCloseDelay(Outcome<Void> delay) {
    closeDelays.add(delay);
    delay.addListener((value, error) -> closeDelays.remove(delay));
  }

  void checkOpen() {
    if (closeCause != null) {
      throw new MeridianException(closeCause);
    }
  }
}
