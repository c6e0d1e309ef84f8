package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateAnswerDelaysTheNextRedial(t *testing.T) {
	l := &link{connection: &connection{}, unansweredSince: time.Now().Add(-silenceTimeout)}
	require.True(t, l.needsConnectionLocked(time.Now()), "a first silence")

	l.handleAcknowledgement(l.connection)
	now := time.Now()
	l.expectAnswerLocked(now)
	require.True(t, l.isSilentLocked(now.Add(silenceTimeout)), "relaying must not be delayed")
	require.False(t, l.needsConnectionLocked(now.Add(silenceTimeout)))
	require.True(t, l.needsConnectionLocked(now.Add(slowRedialTimeout)))

	l.unansweredSince = now.Add(idleTimeout)
	require.True(t, l.needsConnectionLocked(now.Add(idleTimeout+silenceTimeout)), "a silence after idleTimeout")
}
