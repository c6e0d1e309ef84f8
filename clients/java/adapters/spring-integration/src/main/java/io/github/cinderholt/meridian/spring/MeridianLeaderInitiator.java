package io.github.cinderholt.meridian.spring;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.internal.core.Arguments;
import io.github.cinderholt.meridian.locks.internal.Exits;
import io.github.cinderholt.meridian.locks.internal.Hold;
import io.github.cinderholt.meridian.locks.internal.LockSource;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.ApplicationEventPublisherAware;
import org.springframework.context.SmartLifecycle;
import org.springframework.integration.leader.Candidate;
import org.springframework.integration.leader.event.OnGrantedEvent;
import org.springframework.integration.leader.event.OnRevokedEvent;

/**
 * Campaigns for a candidate's role, and publishes Spring's leader events. It releases the election
 * one stop timeout after the candidate and the listeners have handled the revocation.
 */
public class MeridianLeaderInitiator implements SmartLifecycle, ApplicationEventPublisherAware {
  private static final System.Logger LOGGER =
      System.getLogger(MeridianLeaderInitiator.class.getName());

  /** The phase of Spring's own initiator: it starts after the endpoints, and stops before them. */
  private static final int PHASE = Integer.MAX_VALUE - 1000;

  private static final long RETRY_DELAY_MS = 1000;

  private final LockSource source;
  private final Candidate candidate;
  private final String path;
  private final byte[] value;
  private volatile LeaderContext context;
  private volatile ApplicationEventPublisher publisher = event -> {};

  /** The latest one, or null before the first start. */
  private volatile Campaigner campaigner;

  /** Uses a stop timeout of 500 ms. */
  public MeridianLeaderInitiator(Session session, String namespace, Candidate candidate) {
    this(session, namespace, candidate, LockSource.DEFAULT_STOP_TIMEOUT);
  }

  /**
   * The election is {@code namespace/role}, and its value is the candidate's ID. Fails with {@code
   * INVALID_ARGUMENT} if {@code stopTimeout} exceeds half of a grant's validity.
   *
   * @param stopTimeout the time that the handling of a revocation needs. It starts that long before
   *     the grant's deadline
   */
  public MeridianLeaderInitiator(
      Session session, String namespace, Candidate candidate, Duration stopTimeout) {
    this.candidate = candidate;
    value = Arguments.copyValue(candidate.getId().getBytes(StandardCharsets.UTF_8)).toByteArray();
    source = new LockSource(session, namespace, stopTimeout);
    path = source.getPath(candidate.getRole());
    context = new LeaderContext(candidate.getRole(), path, null);
  }

  /** Returns the context of the latest term. Call this again to learn of a later term. */
  public LeaderContext getContext() {
    return context;
  }

  @Override
  public void setApplicationEventPublisher(ApplicationEventPublisher applicationEventPublisher) {
    publisher = applicationEventPublisher;
  }

  @Override
  public int getPhase() {
    return PHASE;
  }

  @Override
  public boolean isRunning() {
    return campaigner != null && !campaigner.isStopped;
  }

  @Override
  public synchronized void start() {
    if (!isRunning()) {
      campaigner = new Campaigner(campaigner);
      campaigner.thread.start();
    }
  }

  /** Returns once the term is revoked and released; in a listener of its events, at once. */
  @Override
  public void stop() {
    requestStop().join();
  }

  @Override
  public void stop(Runnable callback) {
    requestStop().thenRun(callback);
  }

  private synchronized CompletableFuture<Void> requestStop() {
    if (campaigner != null) {
      campaigner.requestStop();
      if (campaigner.thread != Thread.currentThread()) {
        Exits.completeOnExit(campaigner.termination, campaigner.thread);
        return campaigner.termination;
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Runs the terms between one start and the next stop. */
  private final class Campaigner {
    final Thread thread = new Thread(this::runCampaigns, "meridian-leader-" + path);
    final CompletableFuture<Void> termination = new CompletableFuture<>();
    volatile boolean isStopped;

    /** Completes when the events of the previous start have all been handled. */
    private final CompletableFuture<Void> previousTermination;

    /** Guarded by the monitor. While it is set, only its hold may interrupt the thread. */
    private LeaderContext term;

    Campaigner(Campaigner previous) {
      previousTermination =
          previous == null ? CompletableFuture.completedFuture(null) : previous.termination;
    }

    synchronized void requestStop() {
      isStopped = true;
      if (term == null) {
        thread.interrupt();
      } else {
        term.yield();
      }
    }

    private synchronized void setTerm(LeaderContext next) {
      term = next;
      if (isStopped) {
        requestStop();
      }
    }

    private void runCampaigns() {
      try {
        previousTermination.join();
        while (!isStopped) {
          if (!runCampaign()) {
            Thread.sleep(RETRY_DELAY_MS);
          }
        }
      } catch (InterruptedException error) {
        LOGGER.log(Level.DEBUG, "the campaign for {0} was stopped", path);
      } finally {
        isStopped = true;
        termination.complete(null);
      }
    }

    /** Returns false after a failure. */
    private boolean runCampaign() throws InterruptedException {
      Hold hold;
      try {
        hold = source.acquire(path, value, LockSource.UNLIMITED_NANOS).orElseThrow();
      } catch (RuntimeException error) {
        if (error instanceof MeridianException failure && failure.getCode() == Code.CLOSED) {
          throw new InterruptedException(failure.getMessage());
        }
        logFailure(error);
        return false;
      }
      try {
        runTerm(hold);
        return true;
      } catch (Throwable error) { // Kotlin and Lombok code throws undeclared checked exceptions.
        logFailure(error);
        return false;
      }
    }

    private void logFailure(Throwable error) {
      LOGGER.log(Level.WARNING, "the campaign for " + path + " has failed", error);
    }

    private void runTerm(Hold hold) {
      LeaderContext next = new LeaderContext(candidate.getRole(), path, hold);
      setTerm(next);
      context = next;
      boolean isGranted = next.isLeader();
      try {
        if (isGranted) {
          candidate.onGranted(next);
        }
        // A candidate may block in onGranted until its term ends.
        if (next.isLeader()) {
          publisher.publishEvent(
              new OnGrantedEvent(MeridianLeaderInitiator.this, next, next.getRole()));
        }
        while (next.isLeader()) {
          Thread.sleep(Long.MAX_VALUE);
        }
      } catch (InterruptedException error) {
        LOGGER.log(Level.DEBUG, "the term of {0} ends", path);
      } finally {
        next.yield();
        hold.detachThread();
        Thread.interrupted();
        try {
          if (isGranted) {
            publishRevocation(next);
          }
        } finally {
          // An endpoint's stop does not wait for its message, nor a publication for @Async methods.
          hold.scheduleRelease(isGranted ? hold.getStopTimeout() : Duration.ZERO);
          hold.getReleaseStart().join();
          hold.release();
          Thread.interrupted();
          setTerm(null);
        }
      }
    }

    private void publishRevocation(LeaderContext ended) {
      try {
        candidate.onRevoked(ended);
      } finally {
        OnRevokedEvent event =
            new OnRevokedEvent(MeridianLeaderInitiator.this, ended, ended.getRole());
        RevocationPublisher.publishEvent(publisher, event, this::logFailure);
      }
    }
  }
}
