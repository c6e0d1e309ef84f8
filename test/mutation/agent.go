package main

// Without these, the host agent would release a lock whose work still runs, or none at all.
func init() {
	safetyMutations = append(safetyMutations, []mutation{
		{"agent-close-is-no-exit", "agent/multiplexer/stream.go", "s.isClosed = true", "s.isClosed = true; s.HandleExit()"},
		{"agent-only-bound-sessions", "client/clientcore/namespace_session.go", "if !session.OutlivesProcess {", "if true {"},
	}...)
	livenessMutations = append(livenessMutations, mutation{"agent-rebinding", "client/clientcore/core.go", "c.rebindNamespaceSessions()", ""})
	unitTestMutations = append(unitTestMutations, []mutation{
		{"agent-named-process", "agent/multiplexer/binding.go", "case !isSameProcess(request.Process, s.process.Name):", "case false:"},
		{"agent-sole-worker", "agent/multiplexer/binding.go", "case !request.Process.IsSoleWorker:", "case false:"},
		{"agent-pid-namespace", "agent/multiplexer/binding.go", "a.PidNamespace != 0 && a.PidNamespace == b.PidNamespace && ", ""},
		{"agent-foreign-marker", "agent/multiplexer/stream.go", "case m.request.Operation == meridianv1.Operation_OPERATION_SELECT_STREAM:", "case false:"},
		{"agent-window", "agent/multiplexer/window.go", "p.unacknowledgedSize >= windowSize", "false"},
		{"agent-own-socket", "agent/listener.go", "os.SameFile(info, l.info)", "info != nil"},
		{"agent-large-frames", "agent/input.go", "size > readSize && !c.reserveLargeFrame()", "false"},
	}...)
}
