package lockstate

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestChangedRepetitionIsRejectedDuringAnUpgrade(t *testing.T) {
	repeatWithHold := func(version uint32) meridianv1.Status {
		f := newFixture(t)
		f.setVersion(version)
		require.Equal(t, statusOK, f.write(buildNumberedAcquire(0, false, "a")).Status)
		return f.write(buildNumberedAcquire(1000, false, "a")).Status
	}
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, repeatWithHold(LatestVersion))
	status := repeatWithHold(CurrentRulesVersion)
	failure := knownissuetest.Check(status == meridianv1.Status_STATUS_INVALID_ARGUMENT, "format %d answers %s", CurrentRulesVersion, status)
	knownissuetest.ExpectFailure(t, failure, "answers STATUS_OK")
}

func TestRetryTimeHoldsAcrossARestart(t *testing.T) {
	s := newScript(t, 0.1)
	runCommands := func(input string) *meridianv1.Response {
		s.runCommands(t, &datadriven.TestData{Cmd: "advance", CmdArgs: []datadriven.CmdArg{{Key: "0s"}}, Input: input})
		return s.response
	}
	rejection := runCommands("acquire s1 lock=job min-hold=5s\nrelease s1 lock=job\ntry s2 lock=job")
	require.Equal(t, meridianv1.ErrorReason_ERROR_REASON_MINIMUM_HOLD, rejection.Reason, rejection)
	remainder := clock.FromMilliseconds(rejection.RetryAfterMs)
	const electionTime = 2 * time.Second
	s.context.Now = s.context.Now.Add(electionTime)
	retry := runCommands("new-leader\nadvance " + (remainder - electionTime + 2*retentionEndDelay).String() + "\ntry s3 lock=job")
	failure := knownissuetest.Check(retry.Status == statusOK, "a retry after the reported %s gets %s: %s", remainder, retry.Status, retry.Message)
	knownissuetest.ExpectFailure(t, failure, "gets STATUS_LOCKED: .*minimum hold")
}
