package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateAnswerDelaysTheNextRedial(t *testing.T) {
	l := &link{connection: &connection{}, unansweredSince: time.Now().Add(-inactivityTimeout)}
	require.True(t, l.needsConnectionLocked(time.Now()), "a first period of inactivity")

	l.handleAcknowledgement(l.connection)
	now := time.Now()
	l.expectAnswerLocked(now)
	require.True(t, l.isUnresponsiveLocked(now.Add(inactivityTimeout)), "relaying must not be delayed")
	require.False(t, l.needsConnectionLocked(now.Add(inactivityTimeout)))
	require.True(t, l.needsConnectionLocked(now.Add(slowRedialTimeout)))

	l.unansweredSince = now.Add(idleTimeout)
	require.True(t, l.needsConnectionLocked(now.Add(idleTimeout+inactivityTimeout)), "a period of inactivity after idleTimeout")
}
