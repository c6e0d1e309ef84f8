package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestRejectedRepetitionOfAGatewayRenewsNoHolder(t *testing.T) {
	const writerID = holderSessionID + 1
	for version, expectsRenewal := range map[uint32]bool{CurrentRulesVersion: true, LatestVersion: false} {
		f := newFixture(t)
		f.setVersion(version)
		f.acquire(writerID, "own")
		repetition := buildAcquire(writerID, true, "a")
		repetition.AcquireId, repetition.SingleUse, repetition.ExistingOnly = 1, true, true
		require.Equal(t, expectsRenewal, f.isRenewedBy(repetition, meridianv1.Status_STATUS_NOT_HELD), "format %d", version)
	}
}

func TestRepetitionBehindOffersRenewsNoHolder(t *testing.T) {
	f := newFixture(t)
	writer := f.suspendWriterBeforeOffers()
	f.acquire(writer.SessionId, "own")
	writer.SingleUse, writer.ExistingOnly = true, true
	require.False(t, f.isRenewedBy(writer, statusRetry))
	require.Equal(t, f.context.Now, f.getTable().liveness.get(f.getTable().FindSession(writer.SessionId)).heardAt, "the call is still open")
}

func (f *fixture) isRenewedBy(request *meridianv1.Request, expectedStatus meridianv1.Status) bool {
	f.context.Now = f.context.Now.Add(time.Millisecond)
	response := f.write(request)
	require.Equal(f.t, expectedStatus, response.Status)
	isRenewed := f.getTable().liveness.get(f.getTable().FindSession(request.SessionId)).renewedAt == f.context.Now
	require.True(f.t, isRenewed || response.ValidityMs == 0)
	return isRenewed
}
