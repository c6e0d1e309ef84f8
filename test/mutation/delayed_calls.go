package main

// Without these, a delayed copy of a rejected, canceled or failed call would take effect.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"delayed-call-of-rejected-release", "regional/lockstate/commands.go", "sequence <= t.locks.get(index).rejectedReleaseSequence", "false"},
		{"delayed-call-of-release-version", "regional/lockstate/commands.go", "c.version >= rejectedReleaseVersion", "true"},
		{"delayed-call-beyond-id-ranges", "regional/lockstate/acquireids.go", "ranges = joinLowestIDRanges(ranges)", ""},
		{"delayed-call-without-ticket", "gateway/routing/admin.go", "!request.RequestTicket && request.Ticket == 0", "false"},
		{"delayed-call-after-write-deadline", "regional/gateways.go", "now >= link.writeDeadline", "false"},
		{"delayed-call-before-write-deadline", "gateway/routing/group.go", " && !g.mayBeAdmitted(batch)", ""},
	}...)
}
