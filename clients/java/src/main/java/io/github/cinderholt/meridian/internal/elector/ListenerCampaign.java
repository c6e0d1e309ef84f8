package io.github.cinderholt.meridian.internal.elector;

import io.github.cinderholt.meridian.Candidacy;
import io.github.cinderholt.meridian.ElectionListener;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.util.Optional;

/** A campaign that reports to a listener. The methods of {@link Candidacy} take the mutex. */
final class ListenerCampaign extends RunningCampaign implements Candidacy {
  private final ElectionListener listener;

  // Only the listener thread uses these.
  private boolean hasReportedAssignment;
  private boolean hasReportedTerm;
  private boolean hasReportedStop;
  private boolean hasReportedLoss;

  ListenerCampaign(
      SetMember member, Scheduler scheduler, String election, ElectionListener listener) {
    super(member, scheduler, election);
    this.listener = listener;
  }

  @Override
  public Optional<MeridianException> getStopCause() {
    return Optional.ofNullable(readStopCause());
  }

  @Override
  public void declareReady() {
    scheduler.runLocked(this::startAcquisition);
  }

  @Override
  public void finish() {
    scheduler.runLocked(this::handleReturn);
  }

  @Override
  void start() {
    postReport();
  }

  @Override
  void handleTermStart(Term term) {
    postReport();
  }

  @Override
  void prepareStopNotice(MeridianException cause) {
    postReport();
  }

  private void postReport() {
    if (!hasReturned()) {
      scheduler.getListeners().postNotice(this::reportState);
    }
  }

  /** Reports the present state unless the listener has it. So notices may overtake each other. */
  private void reportState() {
    if (hasReturned()) {
      return;
    }
    if (readStopCause() != null) {
      reportStop();
      return;
    }
    try {
      if (!hasReportedAssignment) {
        hasReportedAssignment = true;
        listener.onAssigned(this);
      } else if (getTerm() != null && !hasReportedTerm) {
        hasReportedTerm = true;
        listener.onElected(this, getTerm());
      }
    } catch (Throwable error) {
      logFailure(error);
      MeridianException failure = new MeridianException(Code.NOT_HELD, "the listener has thrown");
      scheduler.runLocked(() -> resign(failure));
    }
  }

  private void reportStop() {
    if (!hasReportedAssignment) {
      finish();
      return;
    }
    boolean isLoss = isLost(); // This comes first, because it follows its cause.
    MeridianException cause = readStopCause();
    if (hasReportedStop && (hasReportedLoss || !isLoss)) {
      return;
    }
    hasReportedStop = true;
    hasReportedLoss = isLoss || getTerm() != null && cause.getCode() == Code.LOCK_LOST;
    try {
      listener.onStop(this, cause);
    } catch (Throwable error) {
      logFailure(error);
      // The work may continue, so the term must end before its grant is released.
      MeridianException failure = new MeridianException(Code.LOCK_LOST, "onStop has thrown");
      scheduler.runLocked(
          () -> {
            if (!hasReturned()) {
              revokeTerm(failure);
              handleReturn();
            }
          });
    }
  }
}
