package conformance_test

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/test/conformance/command"
)

func checkPrefixWatchResumes(f *fixture) {
	gateway, session := f.startInterceptor(), f.createSession(longTTL, "")
	formatState := func(path string, token int64) string {
		return fmt.Sprintf("%s=%d", strings.TrimPrefix(path, region+"/"), token)
	}
	first := session.callMethod(command.Acquire, f.path).requireSuccess()
	watch := f.sendQuery(command.WatchPrefix, f.path).requireSuccess()
	require.Equal(f.t, "restart,"+formatState(f.path, first.requireToken())+",complete", watch.callMethod(command.ReadPrefix).requireSuccess().result.Text)

	for _, interruption := range []*meridianv1.Response{{}, {Status: meridianv1.Status_STATUS_UNAVAILABLE, SessionsLost: true}} {
		poll := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_POLL_PREFIX)
		update := watch.callMethod(command.ReadPrefix)
		poll.sendResponse(interruption)
		second := session.callMethod(command.Acquire, f.otherPath)
		require.Equal(f.t, formatState(f.otherPath, second.requireToken())+",complete", update.requireSuccess().result.Text)
		second.callMethod(command.Release).requireSuccess()
		require.Equal(f.t, formatState(f.otherPath, 0)+",complete", watch.callMethod(command.ReadPrefix).requireSuccess().result.Text)
	}

	poll := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_POLL_PREFIX)
	update := watch.callMethod(command.ReadPrefix)
	poll.sendResponse(&meridianv1.Response{PrefixUpdate: &meridianv1.PrefixUpdate{Cursor: "from another gateway"}})
	update.requireSuccess()
	first.callMethod(command.Release).requireSuccess()
	restart := watch.callMethod(command.ReadPrefix).requireSuccess().result.Text
	if restart != "restart,complete" { // A client that polls ahead can have the restart before the release.
		require.Contains(f.t, []string{
			"restart," + formatState(f.path, 0) + ",complete", "restart," + formatState(f.path, first.requireToken()) + ",complete",
		}, restart)
		if !strings.Contains(restart, "=0,") {
			require.Equal(f.t, formatState(f.path, 0)+",complete", watch.callMethod(command.ReadPrefix).requireSuccess().result.Text)
		}
	}

	poll = gateway.interceptNextRequest(meridianv1.Operation_OPERATION_POLL_PREFIX)
	update = watch.callMethod(command.ReadPrefix)
	poll.sendResponse(&meridianv1.Response{Stale: true})
	require.True(f.t, update.requireSuccess().result.Stale)
	require.Equal(f.t, "complete", readUntilCurrent(watch, command.ReadPrefix).Text)
	// A client that starts a watch only at its first read reports the error there.
	invalid := f.sendQuery(command.WatchPrefix, region)
	if invalid.waitForResult().Error == "" {
		invalid = invalid.callMethod(command.ReadPrefix)
	}
	invalid.requireError("INVALID_ARGUMENT")
}
