// Command worker pays each trade in a PostgreSQL database exactly once. Any
// number of workers may run; the one that leads the election does the work.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
)

const (
	election           = "us-east/settlement"
	sessionTTL         = 3 * time.Second
	settlementInterval = 200 * time.Millisecond
)

var (
	workerName   = flag.String("name", "worker", "this worker's name in the election")
	pauseTradeID = flag.Int64("pause-at-trade", 0, "stop this process with SIGSTOP just before it pays this trade")
)

func main() {
	flag.Parse()
	if err := runWorker(); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runWorker() error {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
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
	// Close resigns, so a successor does not wait for sessionTTL.
	defer connection.Close()
	session, err := connection.NewSession(client.WithTTL(sessionTTL), client.WithLabel(*workerName))
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		fmt.Println("campaigning")
		leadership, err := session.Campaign(ctx, election, []byte(*workerName), client.WithWaitForAvailability())
		if err != nil {
			return err
		}
		fmt.Println("leading with token", leadership.Token())
		if err := settleTrades(ctx, database, leadership); errors.Is(err, fence.ErrStaleToken) {
			fmt.Println("PostgreSQL rejected the write:", err)
		} else if err != nil {
			return err
		}
		leadership.ReleaseAsync(nil)
	}
	return nil
}

// settleTrades pays trades in order until leadership is lost.
func settleTrades(ctx context.Context, database *pgx.Conn, leadership *client.Leadership) error {
	// After Advance, no earlier leader can commit, so the reads below stay true.
	if err := pgfence.Advance(ctx, database, election, leadership.Token()); err != nil {
		return err
	}
	for ; leadership.Valid(); time.Sleep(settlementInterval) {
		var tradeID, amountCents int64
		err := database.QueryRow(ctx, `SELECT id, amount_cents FROM trades
			WHERE NOT EXISTS (SELECT FROM payments WHERE trade_id = id) ORDER BY id LIMIT 1`).Scan(&tradeID, &amountCents)
		if errors.Is(err, pgx.ErrNoRows) {
			continue
		} else if err != nil {
			return err
		}
		if tradeID == *pauseTradeID {
			pauseProcess()
		}
		if err := payTrade(ctx, database, leadership.Token(), tradeID, amountCents); err != nil {
			return fmt.Errorf("pay trade %d: %w", tradeID, err)
		}
		fmt.Println("paid trade", tradeID)
	}
	return nil
}

func payTrade(ctx context.Context, database *pgx.Conn, token, tradeID, amountCents int64) error {
	return pgx.BeginFunc(ctx, database, func(tx pgx.Tx) error {
		if err := pgfence.Check(ctx, tx, election, token); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "INSERT INTO payments VALUES ($1, $2, $3)", tradeID, amountCents, token)
		return err
	})
}

// pauseProcess simulates a VM or garbage collection pause between the leadership
// check and the write. It returns after SIGCONT.
func pauseProcess() {
	fmt.Println("pausing (SIGSTOP) before paying trade", *pauseTradeID)
	resumed := make(chan os.Signal, 1)
	signal.Notify(resumed, syscall.SIGCONT)
	defer signal.Stop(resumed)
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process can always signal itself.
	<-resumed
}
