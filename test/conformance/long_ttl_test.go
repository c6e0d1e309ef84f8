package conformance_test

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/conformance/command"
)

func checkLongTTL(f *fixture) {
	const maxTTL = 4 * time.Minute
	creation := &meridianv1.CreateNamespace{Name: fmt.Sprint(protocol.LongPrefix, rand.Uint64()), Region: region, MaxTtlMs: clock.ToMilliseconds(maxTTL)}
	_, err := f.observer.Admin(f.t.Context(), &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
	require.NoError(f.t, err)
	path := creation.Name + "/job"
	f.createSession(maxTTL+time.Second, "").callMethod(command.Acquire, path).requireError("INVALID_ARGUMENT")
	remaining := f.createSession(maxTTL, "").callMethod(command.Acquire, path).requireSuccess().getRemaining()
	require.Greater(f.t, remaining, 3*time.Minute)
	require.LessOrEqual(f.t, remaining, maxTTL)
}
