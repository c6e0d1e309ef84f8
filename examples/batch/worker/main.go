// Command worker audits a ledger under a shared lock, or settles one job's trades under a permit.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
)

const (
	jobsLock    = "us-east/jobs"
	ledgerLock  = "us-east/ledger"
	permitCount = 2
)

var (
	workerName = flag.String("name", "worker", "the label of this worker's session")
	sessionTTL = flag.Duration("ttl", 10*time.Second, "the TTL of this worker's session")
	job        = flag.Int("job", -1, "settle this job's trades instead of auditing")
	isPaused   = flag.Bool("pause", false, "stop this process with SIGSTOP between the two reads of its first audit")
)

type worker struct {
	session  *client.Session
	database *pgx.Conn
}

func main() {
	flag.Parse()
	if err := runWorker(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runWorker(ctx context.Context) error {
	database, err := pgx.Connect(ctx, os.Getenv("DATABASE_URL"))
	if err != nil {
		return err
	}
	defer database.Close(ctx)
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	connection, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	session, err := connection.NewSession(client.WithTTL(*sessionTTL), client.WithLabel(*workerName))
	if err != nil {
		return err
	}
	work := worker{session, database}.auditLedger
	if *job >= 0 {
		work = worker{session, database}.settleJob
	}
	// A stale token is final, so the work starts again with a new grant.
	for err = work(ctx); errors.Is(err, fence.ErrStaleToken); err = work(ctx) {
		fmt.Println("PostgreSQL rejected the transaction:", err)
	}
	return err
}

// runWithLock acquires lock in the mode that options select, and advances its fence before it calls work.
func (w worker) runWithLock(ctx context.Context, lock string, work func(fence.Claim) error, options ...client.CallOption) error {
	grant, err := w.session.Acquire(ctx, lock, append(options, client.WithWaitForAvailability())...)
	if err != nil {
		return err
	}
	defer grant.ReleaseAsync(nil)
	claim := fence.NewClaim(grant)
	if err := pgfence.AdvanceClaim(ctx, w.database, lock, claim); err != nil {
		return err
	}
	return work(claim)
}
