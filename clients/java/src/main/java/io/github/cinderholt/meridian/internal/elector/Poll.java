package io.github.cinderholt.meridian.internal.elector;

import com.google.protobuf.ByteString;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Call;
import io.github.cinderholt.meridian.internal.core.Channel;
import io.github.cinderholt.meridian.internal.core.Digests;
import io.github.cinderholt.meridian.internal.core.LockNames;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import meridian.v1.Election.ElectionAssignment;
import meridian.v1.Election.ElectionSetPoll;
import meridian.v1.Election.ElectionSetReply;
import meridian.v1.Wire.Event;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/**
 * The call that repeats an elector's declaration and fetches its assignment, with one request in
 * flight.
 */
final class Poll extends Call implements Channel.Listener {
  /**
   * Bounds the random wait after needs_elections, in which another member may send the same list.
   */
  private static final long MAX_UPLOAD_DELAY_MS = 100;

  private static final long REJECTED_POLL_DELAY_MS = 1000;

  private final SetMember member;
  private final LockNames set;
  private final ElectionSetPoll.Builder declaration;
  private final Queue<Outcome<Void>> pendingChanges = new ArrayDeque<>();
  private List<String> elections = List.of();
  private List<String> acceptedElections = elections;
  private Map<String, Integer> indexes = Map.of();
  private ElectionAssignment assignment;
  private ElectionSetPoll sent;
  private int unknownDigestCount;
  private boolean hasJoined;
  private long nextPollAt = Long.MAX_VALUE;

  /** Set while no poll is in flight. */
  private Scheduler.Timer idleTimer;

  Poll(Channel channel, SetMember member, LockNames set, ElectionSetPoll.Builder declaration) {
    super(channel);
    this.member = member;
    this.set = set;
    this.declaration = declaration.setMemberId(new SecureRandom().nextLong(Long.MAX_VALUE));
  }

  List<String> getElections() {
    return elections;
  }

  /** Returns null if {@code election} is not in the list. */
  Integer findIndex(String election) {
    return indexes.get(election);
  }

  /** Polls with a sorted list. The result is the planner's first answer. */
  Outcome<Void> setElections(List<String> elections) {
    replaceList(elections);
    Outcome<Void> result = new Outcome<>(scheduler);
    pendingChanges.add(result);
    transmit();
    return result;
  }

  /**
   * Makes a new poll start after at most {@code delayMs}, or after the reply to the one in flight.
   */
  void sendWithin(long delayMs) {
    long pollAt = BootClock.now() + delayMs;
    if (pollAt < nextPollAt) {
      nextPollAt = pollAt;
      if (idleTimer != null) {
        schedulePoll(delayMs);
      }
    }
  }

  void stop(MeridianException cause) {
    finish();
    channel.removeListener(this);
    settleChanges(cause);
  }

  @Override
  public void handleEvent(Response event) {
    boolean isChanged =
        event.getEvent() == Event.EVENT_ASSIGNMENT_CHANGED
            && event.getSessionId() == declaration.getMemberId();
    if (isChanged || event.getEvent() == Event.EVENT_RESYNC && event.getAcquireId() == 0) {
      sendWithin(0);
    }
  }

  @Override
  protected void park() {
    super.park();
    Scheduler.Timer.cancel(idleTimer);
    idleTimer = null;
  }

  @Override
  protected Request.Builder buildRequest() {
    ElectionSetPoll.Builder poll = declaration.clone();
    member.describeState(poll);
    if (assignment != null) {
      poll.setAssignmentVersion(assignment.getVersion());
    }
    if (unknownDigestCount >= 2) {
      poll.addAllElections(elections);
    }
    sent = poll.build();
    nextPollAt = Long.MAX_VALUE;
    return set.createRequest(Operation.OPERATION_POLL_ELECTION_SET).setElectionSet(sent);
  }

  @Override
  protected void handleResponse(Response response, long sentAt) {
    Status status = response.getStatus();
    if (isForeignSession(response)) {
      schedulePoll(REJECTED_POLL_DELAY_MS); // The namespace session ends at its next renewal.
      return;
    }
    if (status == Status.STATUS_OK) {
      handleReply(response.getElectionSet());
    } else if (status == Status.STATUS_FAILED_PRECONDITION && hasJoined) {
      settleChanges(createResponseError(response));
      schedulePoll(replaceList(acceptedElections) ? 0 : REJECTED_POLL_DELAY_MS);
    } else {
      handleFatalError(createResponseError(response));
      return;
    }
    member.handlePollAnswer(sent.getLeaving(), assignment);
  }

  @Override
  protected void handleFatalError(MeridianException error) {
    member.stop(error);
  }

  private void handleReply(ElectionSetReply reply) {
    if (reply.getNeedsElections()) {
      unknownDigestCount++;
      schedulePoll(
          unknownDigestCount == 2 ? 0 : ThreadLocalRandom.current().nextLong(MAX_UPLOAD_DELAY_MS));
      return;
    }
    hasJoined = true;
    unknownDigestCount = 0;
    if (reply.hasAssignment()) {
      assignment = reply.getAssignment();
    }
    if (acceptedElections != elections) {
      member.stopUnlistedCampaigns();
      acceptedElections = elections;
    }
    settleChanges(null);
    schedulePoll(Integer.toUnsignedLong(reply.getPollAfterMs()));
  }

  /** Returns whether {@code next} differs from the current list. */
  private boolean replaceList(List<String> next) {
    String terminatedNames = next.stream().map(name -> name + "\0").collect(Collectors.joining());
    ByteString digest = ByteString.copyFrom(Digests.computeSha256(terminatedNames));
    if (digest.equals(declaration.getElectionsDigest())) {
      return false;
    }
    Map<String, Integer> nextIndexes = new HashMap<>();
    next.forEach(election -> nextIndexes.put(election, nextIndexes.size()));
    elections = next;
    indexes = nextIndexes;
    assignment = null;
    unknownDigestCount = 0;
    declaration.setMemberId(declaration.getMemberId() + 1).setElectionsDigest(digest);
    return true;
  }

  private void schedulePoll(long delayMs) {
    park();
    long now = BootClock.now();
    nextPollAt = Math.min(nextPollAt, now + delayMs);
    idleTimer = scheduler.schedule(nextPollAt - now, this::transmit);
  }

  private void settleChanges(MeridianException error) {
    while (!pendingChanges.isEmpty()) {
      pendingChanges.remove().settle(error);
    }
  }
}
