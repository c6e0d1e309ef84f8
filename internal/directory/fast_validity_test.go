package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestFastValidityIsWithinWhatATransferOrARecoveryWaitsFor(t *testing.T) {
	namespace := &meridianv1.Namespace{Policy: meridianv1.Policy_POLICY_FAST, LeaseOverrunMs: 9000}
	require.Equal(t, 10*time.Second, GetValidityLimit(&meridianv1.Directory{Version: 5}, namespace, 6*time.Second))
	require.Equal(t, 15*time.Second, GetValidityLimit(&meridianv1.Directory{Version: 6}, namespace, 6*time.Second))
	require.Equal(t, protocol.MaxValidity, GetValidityLimit(&meridianv1.Directory{Version: 6}, namespace, 15*time.Second))
}

func TestLocalSessionsAreExtendedOnlyWithoutASecondary(t *testing.T) {
	current := &meridianv1.Directory{Version: LocalOverrunVersion, Groups: []*meridianv1.Group{{Name: "a", Region: "a"}, {Name: "b", Region: "b"}}}
	namespace := &meridianv1.Namespace{
		Group: "a", Policy: meridianv1.Policy_POLICY_FAST, LeaseOverrunMs: 6500, Move: &meridianv1.Move{DestinationGroup: "b", RecordsSource: true},
	}
	require.True(t, ExtendsLocalSessions(current, namespace))
	namespace.Secondary = &meridianv1.Secondary{Group: "b", Id: 1}
	require.False(t, ExtendsLocalSessions(current, namespace))
}
