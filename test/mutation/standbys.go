package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"standby-certificate", "client/gatewaylink/standby.go", "d.config.TLS.VerifyConnection(stream.ConnectionState()) == nil", "stream != nil"},
		{"standby-single-writer", "client/gatewaylink/standby.go", "case <-written:", "case <-time.After(0):"},
		{"standby-probe", "client/gatewaylink/connection.go", " && !l.core.HasPendingProbe()", ""},
		{"small-request-frames", "client/gatewaylink/connection.go", "output.items, maxRequestFrameSize", "output.items, protocol.MaxFrameSize"},
		{"partial-frame-is-input", "client/gatewaylink/dial.go", "observedStream{connection}", "connection.stream"},
		{"partial-frame-is-no-answer", "client/gatewaylink/liveness.go", "l.recordInput(now, true)", "l.recordReceive(now, true, true)"},
		{"standby-requests", "gateway/client.go", "if r.isStandby {", "if false {"},
		{"standby-waiters", "gateway/standby.go", "c.gateway.inbox.disconnect(previous)", ""},
	}...)
}
