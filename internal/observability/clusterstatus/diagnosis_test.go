package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestReconnectedHolderIsDiagnosedAsRenewing(t *testing.T) {
	holder := &meridianv1.SessionState{TtlMs: 10_000, ExpiresInMs: 12_000, Disconnected: true}
	code, _ := new(Report).explainLock(LockObservation{State: &meridianv1.LockState{Held: true}, Holder: holder})
	require.Equal(t, "holder_renewing", code)
}
