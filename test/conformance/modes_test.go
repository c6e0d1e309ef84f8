package conformance_test

import (
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/command"
)

// languagesWithModes has the clients that offer shared locks and permits.
var languagesWithModes = []string{"go", "java", "python", "typescript"}

var modeScenarios = map[string]func(*fixture){
	"ReadersShareAndWritersWait": checkReadersShareAndWritersWait,
	"PermitsHaveSlots":           checkPermitsHaveSlots,
	"WatchShowsEachReader":       checkWatchShowsEachReader,
	"InvalidModes":               checkInvalidModes,
}

// acquireInMode sends input from a new session, for f.path unless input has paths.
func (f *fixture) acquireInMode(operation command.Operation, input command.Command) *call {
	input.Operation, input.Target = operation, f.createSession(longTTL, "").input.ID
	if input.Paths == nil {
		input.Paths = []string{f.path}
	}
	return f.sendCommand(input)
}

var sharedInput = command.Command{Shared: true}

func checkReadersShareAndWritersWait(f *fixture) {
	first := f.acquireInMode(command.Acquire, sharedInput)
	firstToken := first.requireToken()
	second := f.acquireInMode(command.TryAcquire, command.Command{Shared: true, Paths: []string{f.path, f.otherPath}})
	secondToken := second.requireToken()
	require.Greater(f.t, secondToken, firstToken)
	f.sendCommand(command.Command{Operation: command.ValidateToken, Paths: []string{f.path}, Token: secondToken, Shared: true}).requireSuccess()
	f.validateToken(f.path, secondToken).requireError("NOT_HELD")

	writer := f.acquireInMode(command.Acquire, command.Command{})
	f.waitForWaiterCount(1)
	f.acquireInMode(command.TryAcquire, sharedInput).requireError("LOCKED")
	laterReaders := []*call{f.acquireInMode(command.Acquire, sharedInput), f.acquireInMode(command.Acquire, sharedInput)}
	f.waitForWaiterCount(3)
	first.callMethod(command.Release).requireSuccess()
	require.Equal(f.t, secondToken, f.readState().Token)
	second.callMethod(command.Release).requireSuccess()
	writerToken := writer.requireToken()
	require.Greater(f.t, writerToken, secondToken)
	writer.callMethod(command.Release).requireSuccess()
	for _, reader := range laterReaders {
		require.Greater(f.t, reader.requireToken(), writerToken)
	}
	require.Equal(f.t, 2, f.sendQuery(command.Get, f.path).requireSuccess().waitForResult().HolderCount)
}

func checkPermitsHaveSlots(f *fixture) {
	input := command.Command{Permits: 3}
	var permits []*call
	for slot := range input.Permits {
		permits = append(permits, f.acquireInMode(command.Acquire, input).requireSuccess())
		require.Equal(f.t, slot, permits[slot].waitForResult().Slot)
	}
	f.acquireInMode(command.TryAcquire, input).requireError("LOCKED")
	f.acquireInMode(command.Acquire, command.Command{Permits: 4}).requireError("FAILED_PRECONDITION")

	// A waiter that was heard recently gets its slot in an event, and any other in a response.
	waiter := f.acquireInMode(command.Acquire, input)
	f.waitForWaiterCount(1)
	permits[2].callMethod(command.Release).requireSuccess()
	token := waiter.requireToken()
	require.Equal(f.t, 2, waiter.waitForResult().Slot)
	f.sendCommand(command.Command{Operation: command.ValidateToken, Paths: []string{f.path}, Token: token, Permits: 3}).requireSuccess()
}

func checkWatchShowsEachReader(f *fixture) {
	oldestToken := f.acquireInMode(command.Acquire, sharedInput).requireToken()
	watch := f.sendQuery(command.Watch, f.path).requireSuccess()
	requireHolderCount := func(expected int) {
		result := watch.callMethod(command.ReadWatch).requireSuccess().waitForResult()
		for result.Stale {
			result = watch.callMethod(command.ReadWatch).requireSuccess().waitForResult()
		}
		require.Equal(f.t, oldestToken, result.Token)
		require.Equal(f.t, expected, result.HolderCount)
	}
	requireHolderCount(1)
	second := f.acquireInMode(command.Acquire, sharedInput).requireSuccess()
	requireHolderCount(2)
	second.callMethod(command.Release).requireSuccess()
	requireHolderCount(1)
}

func checkInvalidModes(f *fixture) {
	for _, input := range []command.Command{
		{Shared: true, Permits: 2}, {Permits: -1}, {Permits: 10_001}, {Permits: 2, Paths: []string{f.path, f.otherPath}},
	} {
		f.acquireInMode(command.Acquire, input).requireError("INVALID_ARGUMENT")
	}
	require.False(f.t, f.readState().Held)
}
