package main

// Without these, replicas would reclaim ended sessions in different orders.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"reclaim-order", "regional/lockstate/worklist.go", "insertByName(w.reclaimable, table)", "append(w.reclaimable, table)"},
		{"reclaim-every-table", "regional/lockstate/table.go", "t.worklist.addReclaimable(t)", ""},
	}...)
}
