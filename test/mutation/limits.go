package main

func init() {
	const httpapi = "server/httpapi/"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"limit-action-rate", "gateway/client.go", "return r.rejectForRate(delay, err)", "delay = 0"},
		{"limit-action-recipient", "gateway/access/rights.go", `request.GetGroup() != "" || request.GetNode() != ""`, "false"},
		{"limit-dominant-namespace", "gateway/access/rights.go", "!r.CanRead(status.DominantNamespace)", "false"},
		{"limit-audit-wait", "gateway/access/audit.go", "case <-ctx.Done():", "case <-l.done:"},
		{"limit-large-frames", "gateway/connection.go", "c.stream, access.InputAllowance)", "c.stream, protocol.MaxFrameSize)"},
		{"limit-frame-buffers", "gateway/access/frame_buffers.go", "f.size > MaxInputSize", "false"},
		{"slow-frame-gets-events", "gateway/connection.go", "c.reportFrameProgress(now)", ""},
		{"progress-events-end", "gateway/frame_progress.go", "!isTooSlow && ", "(isTooSlow || true) && "},
		{"limit-large-frames-of-holders", "gateway/largeframes.go", "c.identity.Rights().CanHoldLocks()", "false"},
		{"limit-ticket-scans", "consensus/replication/tickets.go", "now.Add(ticketScanInterval)", "now"},
		{"limit-samples", "observability/metrics/sharing.go", "endedAt.Add(MinSampleInterval)", "endedAt"},
		{"limit-peer-handshakes", "transport/accept.go", "quota.AddConnection(socket)", ""},
		{"limit-http-bodies", httpapi + "admission.go", "request.Body = chargedBody{yieldingBody{request.Body, sender}, charge}", ""},
		{"limit-decompression", httpapi + "routes.go", "queue.decompressRequests(s.buildRoutes(queue))", "s.buildRoutes(queue)"},
		{"limit-pipelined-wait", httpapi + "admission.go", "defer sender.watchSocket()()", ""},
		{"goaway-after-watches", httpapi + "waiting_calls.go", `writer.Header().Set("Connection", "close")`, ""},
		{"separate-close-bucket", "gateway/access/quota.go", "&q.identity.closeBucket", "q.bucket"},
		{"limit-http-decoding", httpapi + "decoding.go", "len(data) > maxUnqueuedSize", "false"},
		{"limit-http-scheduling", httpapi + "scheduling.go", "p.identity.CallCount.Load() <= maxUnscheduledCalls", "true"},
		{"limit-status-queries", "gateway/routing/admin_status.go", "now < a.nextStatusAt[key]", "false"},
		{"limit-audit-size", "gateway/access/audit.go", "err != nil && len(lines) > 0", "false"},
		{"ticket-request-digest", "global/admin.go", "Version >= requestDigestVersion", "Version == 0"},
		{"ticket-forgotten-call", "global/delegation/admin.go", "min(entryCount, len(s.GetCallHashes())) >= maxCallHashCount", "false"},
		{"deletion-at-takeover", "global/delegation/residual.go", "cancelConditionalDeletion(namespace)", ""},
		{"http-renewal-at-previous-owner", "regional/lockstate/transfer.go", "case c.request.SingleUse && !table.hasOnlySessions(c, locktable.NeedsRenewalInTransfer):", "case false:"},
		{"abandoned-reservation", "regional/legacytable/abandoned_waiters.go", "(len(siblings) == 1 || t.isGrantable(siblings))", "true"},
		{"priority-beyond-rate-limit", "gateway/client.go", "protocol.HasPriority(request.Operation) &&", "false &&"},
		{"attach-within-rate-limit", "gateway/client.go", " && request.Attach == nil", ""},
		{"registered-leader-in-a-spike", "gateway/routing/leader.go", `!g.isUnregistered && g.leader != ""`, "!g.isUnregistered && !g.isSearching()"},
		{"http-half-close", "server/httpapi/disconnects.go", "errors.Is(err, context.Canceled)", "false"},
	}...)
}
