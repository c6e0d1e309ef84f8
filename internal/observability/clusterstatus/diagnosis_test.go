package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestReconnectedHolderIsDiagnosedAsRenewing(t *testing.T) {
	code, _ := explainLock(&meridianv1.LockState{Held: true}, &meridianv1.SessionState{TtlMs: 10_000, ExpiresInMs: 12_000, Disconnected: true})
	require.Equal(t, "holder_renewing", code)
}
