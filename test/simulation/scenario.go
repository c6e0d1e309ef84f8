package simulation

// Scenario is a fault schedule. The seed chooses whatever it leaves open.
type Scenario struct {
	Name string
	run  func(*simulation)
}

// Random draws the topology, the workload and the faults from the seed.
var Random = Scenario{"random", (*simulation).runRandomFaults}

// Directed lists the scenarios for sequences of faults that Random rarely draws.
var Directed = []Scenario{}
