package main

func init() {
	// Without these, copies between regions cost log entries or retries, add to an overload,
	// or reach a node whose certificate is revoked.
	unitTestMutations = append(unitTestMutations, []mutation{
		{"copy-duplicates", "transport/redundancy/window.go", "if index < 0 {\n\t\treturn false", "if index < 0 {\n\t\treturn true"},
		{"copy-order", "transport/redundancy/receiver.go", "case r.isOrdered:", "case false:"},
		{"copy-order-of-tcp", "transport/redundancy/receiver.go", "if expectsCopies && ", "if false && "},
		{"copy-trial-margin", "transport/redundancy/hedger.go", "h.doublingCount+1", "0"},
		{"copy-circuit-breaker", "transport/redundancy/channel.go", "if c.isCongested {", "if false {"},
		{"copy-revocation", "transport/sessions.go", "if c.stream.tls != nil {", "if false {"},
	}...)
}
