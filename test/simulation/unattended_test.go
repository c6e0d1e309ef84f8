package simulation

import "testing"

func TestRandomFaultsNeedNoAttestation(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomUnattended, 20), "grants", "damaged disks")
}

func TestRandomReverts(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomReverts, 30),
		"machines down in a recovery", "rollbacks of a majority", "reboots of the voters", "reverts beside rebuilt nodes")
}
