package main

func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"elect-needs-end-of-input", "cli/elect.go", "call.abandonsSessions = true", ""},
		{"elect-closes-stdout-copies", "cli/elect_output.go", "range copies", "range copies[:1]"},
	}...)
}
