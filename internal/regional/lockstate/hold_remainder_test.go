package lockstate

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestRetryAtTheReportedEndOfAMinimumHoldSucceeds(t *testing.T) {
	for name, setup := range map[string]string{
		"released": "acquire s1 lock=job min-hold=1m\nadvance 3s\nrelease s1 lock=job",
		"takeover": "takeover\nadvance 3s",
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 0.1)
			runCommands := func(input string) *meridianv1.Response {
				s.runCommands(t, &datadriven.TestData{Cmd: "advance", CmdArgs: []datadriven.CmdArg{{Key: "0s"}}, Input: input})
				return s.response
			}
			rejection := runCommands(setup + "\ntry s2 lock=job min-hold=1m")
			require.Equal(t, meridianv1.ErrorReason_ERROR_REASON_MINIMUM_HOLD, rejection.Reason)
			remainder := clock.FromMilliseconds(rejection.RetryAfterMs)
			require.Contains(t, rejection.Message, remainder.String())
			if name == "released" {
				require.InDelta(t, runCommands("get lock=job").State.RetainedMs, rejection.RetryAfterMs, 2)
			}

			const margin = 2 * retentionEndDelay
			early := runCommands("advance " + (remainder - margin).String() + "\ntry s3 lock=job min-hold=1m")
			require.Equal(t, meridianv1.Status_STATUS_LOCKED, early.Status)
			require.Equal(t, meridianv1.Status_STATUS_OK, runCommands("advance "+margin.String()+"\ntry s4 lock=job min-hold=1m").Status)
		})
	}
}

func TestRetryTimeOutlastsARevokedToken(t *testing.T) {
	f := newFixture(t)
	campaign := buildAcquire(1, true, "set/a")
	campaign.MinHoldMs = 3000
	token := f.write(campaign).Token
	f.pollFor(time.Second)
	require.NotZero(t, f.validateElection(token))
	require.Equal(t, statusOK, f.revokeElection(token, ""))
	f.write(buildRelease(1, token, "set/a"))
	rejection := f.write(buildAcquire(2, false, "set/a"))
	require.Equal(t, meridianv1.ErrorReason_ERROR_REASON_MINIMUM_HOLD, rejection.Reason)
	f.measureTicks(clock.FromMilliseconds(rejection.RetryAfterMs))
	require.Equal(t, statusOK, f.write(buildAcquire(3, false, "set/a")).Status)
}
