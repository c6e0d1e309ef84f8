package io.github.cinderholt.meridian.internal.elector;

import io.github.cinderholt.meridian.Campaign;
import io.github.cinderholt.meridian.ElectionListener;
import io.github.cinderholt.meridian.Elector;
import io.github.cinderholt.meridian.ElectorConfig;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.internal.core.Arguments;
import io.github.cinderholt.meridian.internal.core.Channel;
import io.github.cinderholt.meridian.internal.core.ClientSession;
import io.github.cinderholt.meridian.internal.core.ClientState;
import io.github.cinderholt.meridian.internal.core.LockNames;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import meridian.v1.Election.ElectionAssignment;
import meridian.v1.Election.ElectionHandover;
import meridian.v1.Election.ElectionSetPoll;

/**
 * Follows an election set's assignment. Whatever that says, it releases an election only after its
 * work has stopped or its grant has ended. The methods of {@link Elector} take the mutex.
 */
public final class SetMember implements Elector {
  /** Lets one poll report a burst of grants or releases. */
  private static final long REPORT_DELAY_MS = 20;

  private static final long DECLINE_DURATION_MS = 1000;
  private static final Set<Code> FATAL_CODES =
      Set.of(Code.INVALID_ARGUMENT, Code.PERMISSION_DENIED, Code.NOT_FOUND);

  private final ElectorConfig config;
  private final RunningCampaign.Factory factory;
  private final boolean hasThreads;
  private final Channel channel;
  private final Scheduler scheduler;
  private final LockNames set;
  private final ClientSession session;
  private final Poll poll;
  private final Outcome<Void> result;
  private final Map<String, RunningCampaign> campaigns = new HashMap<>();
  private final Set<String> declined = new HashSet<>();
  private boolean isLeaving;
  private MeridianException failure;

  public SetMember(
      ClientState client, ElectorConfig config, String region, Campaign.Handler handler) {
    this(client, config, region, createFactory(Objects.requireNonNull(handler, "handler")), true);
  }

  public SetMember(
      ClientState client, ElectorConfig config, String region, ElectionListener listener) {
    this(
        client, config, region, createFactory(Objects.requireNonNull(listener, "listener")), false);
  }

  private SetMember(
      ClientState client,
      ElectorConfig config,
      String region,
      RunningCampaign.Factory factory,
      boolean hasThreads) {
    this.hasThreads = hasThreads;
    this.config = config;
    this.factory = factory;
    channel = client.getChannel();
    scheduler = channel.getScheduler();
    set = LockNames.parsePath(config.setPath());
    session =
        new ClientSession(
            client, new SessionOptions(config.ttl(), config.label(), config.releaseOnExit()));
    result = new Outcome<>(scheduler);
    ElectionSetPoll.Builder declaration =
        ElectionSetPoll.newBuilder()
            .setLabel(config.label())
            .setWeight(config.weight())
            .setPriority(config.priority())
            .setInPreferredRegion(!region.isEmpty() && region.equals(config.preferredRegion()));
    poll = new Poll(channel, this, set, declaration);
  }

  /** Starts polling. The result follows the planner's first answer. */
  public Outcome<Elector> join() {
    Outcome<Elector> joined = new Outcome<>(scheduler, () -> stop(null));
    changeElections(config.elections())
        .addListener(
            (value, error) -> {
              if (error == null) {
                joined.succeed(this);
              } else {
                joined.settle(error);
              }
            });
    channel.addListener(poll);
    return joined;
  }

  /** Stops each campaign whose grant has ended, in case a failure has lost that notice. */
  public void checkGrants() {
    campaigns.values().forEach(RunningCampaign::checkGrant);
  }

  public ClientSession getSession() {
    return session;
  }

  /** Returns an outcome that succeeds once the elector has ended, whatever the cause. */
  public Outcome<Void> getTermination() {
    Outcome<Void> termination = new Outcome<>(scheduler);
    result.addListener((value, error) -> termination.succeed(null));
    return termination;
  }

  @Override
  public void setElections(Collection<String> elections) throws InterruptedException {
    List<String> copy = List.copyOf(elections);
    scheduler.callLocked(() -> changeElections(copy)).await();
  }

  @Override
  public void awaitTermination() throws InterruptedException {
    result.await();
  }

  @Override
  public void close() {
    scheduler.runLocked(this::leave);
    result.awaitUninterruptibly();
  }

  /**
   * Ends all campaigns without waiting for the planner. {@code error}, which may be null, becomes
   * the result.
   */
  void stop(MeridianException error) {
    if (poll.isFinished()) {
      return;
    }
    failure = error;
    MeridianException cause = error != null ? error : createClosedError();
    poll.stop(cause);
    campaigns.values().forEach(campaign -> campaign.requestStop(cause));
    leave();
    closeIfIdle();
  }

  void describeState(ElectionSetPoll.Builder request) {
    Set<String> allDeclined = new HashSet<>(declined);
    for (RunningCampaign campaign : campaigns.values()) {
      if (campaign.hasReturned()) {
        continue;
      }
      if (campaign.hasGrantEnded()) {
        allDeclined.add(campaign.getElection());
      } else if (campaign.hasStartedWork()) {
        request.setLeaderCount(request.getLeaderCount() + 1);
      }
    }
    allDeclined.stream()
        .map(poll::findIndex)
        .filter(Objects::nonNull)
        .sorted()
        .forEach(request::addDeclinedIndexes);
    request.setLeaving(isLeaving).setSessionId(session.findSessionId(set.namespace()));
  }

  void handlePollAnswer(boolean hasSentLeaving, ElectionAssignment assignment) {
    if (hasSentLeaving && campaigns.values().stream().noneMatch(RunningCampaign::hasStartedWork)) {
      stop(null);
    } else if (assignment != null) {
      if (assignment.getCampaignIndexesCount() == 0) {
        session.allowTtlReduction();
      }
      applyAssignment(assignment);
    }
  }

  void stopUnlistedCampaigns() {
    for (RunningCampaign campaign : campaigns.values()) {
      if (poll.findIndex(campaign.getElection()) == null) {
        campaign.requestStop(
            new MeridianException(Code.HANDOVER, "the election was removed from the list"));
      }
    }
  }

  void reportChange() {
    poll.sendWithin(REPORT_DELAY_MS);
  }

  Outcome<Grant> acquireElection(String election) {
    return session.startElection(config.setPath() + "/" + election, config.value());
  }

  void handleAcquisitionFailure(MeridianException error) {
    if (FATAL_CODES.contains(error.getCode())) {
      stop(error);
    }
  }

  void finishCampaign(RunningCampaign campaign) {
    String election = campaign.getElection();
    if (campaign.hasResigned()) {
      declineElection(election);
    }
    campaigns.remove(election, campaign);
    campaign.requestStop(new MeridianException(Code.NOT_HELD, "the handler has returned"));
    campaign.releaseGrant();
    reportChange();
    closeIfIdle();
  }

  private static RunningCampaign.Factory createFactory(Campaign.Handler handler) {
    return (member, scheduler, election) ->
        new ThreadCampaign(member, scheduler, election, handler);
  }

  private static RunningCampaign.Factory createFactory(ElectionListener listener) {
    return (member, scheduler, election) ->
        new ListenerCampaign(member, scheduler, election, listener);
  }

  private static MeridianException createClosedError() {
    return new MeridianException(Code.CLOSED, "the elector is closed");
  }

  private Outcome<Void> changeElections(List<String> elections) {
    if (isLeaving) {
      throw createClosedError();
    }
    List<String> sorted = ElectionLists.sortElections(set.name(), elections);
    Arguments.check(
        !hasThreads || sorted.size() <= config.maxHandlerCount(),
        "%s elections exceed maxHandlerCount (%s), so the last thread could learn of a loss after"
            + " its successor has started; use an ElectionListener",
        sorted.size(),
        config.maxHandlerCount());
    return poll.setElections(sorted);
  }

  /** Hands each election to the successor that the planner names. */
  private void leave() {
    if (!isLeaving) {
      isLeaving = true;
      applyAssignment(ElectionAssignment.getDefaultInstance());
      poll.sendWithin(0);
      long timeoutMs = config.shutdownTimeout().toMillis();
      List<Scheduler.Timer> timers =
          List.of(
              scheduler.schedule(timeoutMs / 2, () -> stop(null)),
              scheduler.schedule(timeoutMs, this::abandonSession));
      // They would keep the timer thread of a closed client.
      result.addListener((value, error) -> timers.forEach(Scheduler.Timer::cancel));
    }
  }

  /** It is idempotent, and follows every poll. So whatever failed or was lost is tried again. */
  private void applyAssignment(ElectionAssignment assignment) {
    Set<Integer> assignedIndexes =
        new HashSet<>(isLeaving ? List.of() : assignment.getCampaignIndexesList());
    assignedIndexes.forEach(this::startCampaign);
    Map<Integer, String> successors = new HashMap<>();
    for (ElectionHandover handover : assignment.getHandoversList()) {
      successors.put(handover.getIndex(), handover.getSuccessor());
    }
    Set<Long> revokedTokens = Set.copyOf(assignment.getRevokedTokensList());
    for (RunningCampaign campaign : campaigns.values()) {
      Integer index = poll.findIndex(campaign.getElection());
      campaign.setSuccessor(successors.getOrDefault(index, ""));
      campaign.applyRevocations(revokedTokens);
      if (campaign.hasStartedWork()
          ? successors.containsKey(index)
          : !assignedIndexes.contains(index)) {
        campaign.requestStop(
            new MeridianException(Code.HANDOVER, "the election is assigned to another instance"));
      }
    }
  }

  private void startCampaign(int index) {
    List<String> elections = poll.getElections();
    String election = index >= 0 && index < elections.size() ? elections.get(index) : null;
    if (election == null || declined.contains(election) || campaigns.containsKey(election)) {
      return;
    }
    try {
      RunningCampaign campaign = factory.createCampaign(this, scheduler, election);
      campaigns.put(election, campaign);
      campaign.start();
    } catch (OutOfMemoryError error) { // The process may have reached its limit of threads.
      campaigns.remove(election);
      declineElection(election);
    }
  }

  private void declineElection(String election) {
    scheduler.schedule(DECLINE_DURATION_MS, () -> declined.remove(election));
    declined.add(election);
  }

  private void closeIfIdle() {
    if (poll.isFinished() && campaigns.isEmpty()) {
      session
          .startClose()
          .addListener((value, error) -> result.settle(failure != null ? failure : error));
    }
  }

  /** Closing the session would free elections whose work still runs. */
  private void abandonSession() {
    if (!campaigns.isEmpty()) {
      List<String> examples = campaigns.keySet().stream().sorted().limit(10).toList();
      String detail =
          "%s campaigns still run after %s, among them %s"
              .formatted(campaigns.size(), config.shutdownTimeout(), examples);
      MeridianException error = new MeridianException(Code.SHUTDOWN_TIMEOUT, detail);
      session.abandonGrants(error);
      result.settle(error);
    }
  }
}
