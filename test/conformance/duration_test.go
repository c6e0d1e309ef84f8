package conformance_test

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// Clients recognize the rejection of a TTL by its message. All scenarios share one delegation duration, so this
// one gets the server's message for another session, and replays it.
func checkShorterDurationReducesTTL(f *fixture) {
	rejected, err := f.observer.NewSession(client.WithTTL(time.Hour))
	require.NoError(f.t, err)
	_, err = rejected.TryAcquire(f.t.Context(), f.path, client.WithWaitForAvailability())
	require.ErrorIs(f.t, err, client.ErrInvalidArgument)
	_, message, found := strings.Cut(err.Error(), client.ErrInvalidArgument.Error()+": ")
	require.True(f.t, found, err)

	gateway := f.startInterceptor()
	session := f.createSession(longTTL, "")
	grant := session.callMethod(command.Acquire, f.otherPath)
	_, err = f.observer.ForceRelease(f.t.Context(), f.otherPath, grant.requireToken())
	require.NoError(f.t, err)
	grant.callMethod(command.WaitForEnd).requireError("LOCK_LOST")

	request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
	acquisition := session.callMethod(command.Acquire, f.path)
	request.sendResponse(&meridianv1.Response{Status: meridianv1.Status_STATUS_INVALID_ARGUMENT, Message: message})
	require.LessOrEqual(f.t, acquisition.requireSuccess().getRemaining(), longTTL*4/5)
}
