package main

func init() {
	const delegation = "global/delegation/"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"delta-base", "directory/delta.go", "!slices.ContainsFunc(delta.Bases, isBase)", "isBase == nil"},
		{"delta-lineage", "directory/delta.go", "!Includes(next, base)", "false"},
		{"delta-earlier-release", "directory/delta.go", "!query.GetAcceptsDelta()", "false"},
		{"shared-namespace-copy", delegation + "sharing.go", "*entry = (*entry).CloneVT()", ""},
		{"bulk-creation-version", delegation + "creation.go", "len(request.GetAdditionalNames()) > 0 &&", "false &&"},
		{"bulk-creation-rights", "gateway/access/rights.go", "!r.hasRight(required, name)", "false"},
		{"idle-table-records", "regional/lockstate/activity.go", "!t.IsEmpty() || ", ""},
	}...)
}
