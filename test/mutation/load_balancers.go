package main

func init() {
	unitTestMutations = append(unitTestMutations, mutation{"cut-off-repeats-redirects-promptly", "gateway/steering/moves.go", "c.redirectCount < promptSearchCount", "false"})
}
