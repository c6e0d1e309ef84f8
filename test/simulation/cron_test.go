package simulation

import "testing"

func TestRandomCronJobs(t *testing.T) {
	t.Parallel()
	requireEvents(t, runSeeds(t, RandomCronJobs, 30), "repeated cron job runs", "completed moves", "dropped tables")
}
