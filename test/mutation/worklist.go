package main

// Without these, replicas would reclaim ended sessions in different orders.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"reclaim-order", "regional/lockstate/worklist.go", "slices.Insert(w.reclaimable, index, table)", "slices.Insert(w.reclaimable, 0*index, table)"},
		{"reclaim-every-table", "regional/lockstate/table.go", "t.worklist.addReclaimable(t)", ""},
	}...)
}
