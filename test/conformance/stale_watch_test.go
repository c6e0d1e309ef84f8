package conformance_test

import (
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/conformance/command"
)

func checkGatewayReportsStaleWatch(f *fixture) {
	gateway := f.startInterceptor()
	request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_WATCH)
	watch := f.sendQuery(command.Watch, f.path).requireSuccess()
	state := &meridianv1.LockState{Held: true, Token: 1, Revision: 1}
	for _, response := range []*meridianv1.Response{{State: state}, {Stale: true}, {State: state}} {
		read := watch.callMethod(command.ReadWatch)
		request.sendResponse(response)
		require.EqualValues(f.t, 1, read.requireToken())
		require.Equal(f.t, response.Stale, read.result.Stale)
	}

	// The watch continues after a recovery of the cluster.
	request.sendResponse(&meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE, SessionsLost: true})
	require.Zero(f.t, readUntilCurrent(watch, command.ReadWatch).Token)
}

func readUntilCurrent(watch *call, operation command.Operation) command.Result {
	for {
		if result := watch.callMethod(operation).requireSuccess().result; !result.Stale {
			return result
		}
	}
}

func checkCutOffWatchesAreStale(f *fixture) {
	watches := map[command.Operation]*call{
		command.ReadWatch: f.sendQuery(command.Watch, f.path).requireSuccess(), command.ReadPrefix: f.sendQuery(command.WatchPrefix, f.path).requireSuccess(),
	}
	var reads []*call
	for operation, watch := range watches {
		readUntilCurrent(watch, operation)
		reads = append(reads, watch.callMethod(operation))
	}
	f.stallResponses()
	for _, read := range reads {
		require.True(f.t, read.requireSuccess().result.Stale)
	}
	f.restoreLinks()
	for operation, watch := range watches {
		require.False(f.t, watch.callMethod(operation).requireSuccess().result.Stale)
	}
}

// checkPushedStatesConfirmNoWatch covers a stall from the client to the gateway, which holds up the next poll of a prefix.
func checkPushedStatesConfirmNoWatch(f *fixture) {
	gateway := f.startInterceptor()
	request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_WATCH)
	lockWatch := f.sendQuery(command.Watch, f.path).requireSuccess()
	firstRead := lockWatch.callMethod(command.ReadWatch) // Some clients send the request only then.
	stopPushing := request.repeatResponse(&meridianv1.Response{State: &meridianv1.LockState{Revision: 1}})
	defer stopPushing()
	prefixWatch := f.sendQuery(command.WatchPrefix, f.path).requireSuccess()
	if firstRead.requireSuccess().result.Stale {
		readUntilCurrent(lockWatch, command.ReadWatch)
	}
	readUntilCurrent(prefixWatch, command.ReadPrefix)

	gateway.requestGate.Lock()
	resumeRequests := sync.OnceFunc(gateway.requestGate.Unlock)
	defer resumeRequests()
	stalledAt := time.Now()
	for _, read := range []*call{prefixWatch.callMethod(command.ReadPrefix), lockWatch.callMethod(command.ReadWatch)} {
		require.True(f.t, read.requireSuccess().result.Stale)
	}
	require.Less(f.t, time.Since(stalledAt), 9*time.Second, "the bound in docs/using/watches.md")
	resumeRequests()
	readUntilCurrent(lockWatch, command.ReadWatch)
	readUntilCurrent(prefixWatch, command.ReadPrefix)
}

func checkPushedStatesDelayNoFailover(f *fixture) {
	gateway := f.startInterceptor()
	request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_WATCH)
	firstRead := f.sendQuery(command.Watch, f.path).requireSuccess().callMethod(command.ReadWatch)
	defer request.repeatResponse(&meridianv1.Response{State: &meridianv1.LockState{Revision: 1}})()
	firstRead.requireSuccess()

	gateway.stalledSocket.Store(request.socket)
	f.sendQuery(command.Get, f.path).requireSuccess()
}

// The frame's bytes keep arriving, but it would take hours, and the responses to renewals would wait behind it.
func checkSlowResponseFrameCausesAFailover(f *fixture) {
	gateway := f.startInterceptor()
	request := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_GET)
	read := f.sendQuery(command.Get, f.path)
	request.waitForArrival()
	gateway.stalledSocket.Store(request.socket)
	go func() {
		_, err := request.socket.Write(protocol.AppendFrame(nil, make([]byte, protocol.MaxFrameSize/2))[:protocol.FrameHeaderSize])
		for ; err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = request.socket.Write([]byte{0})
		}
	}()
	read.requireSuccess()
}
