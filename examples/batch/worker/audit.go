package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
)

// auditLedger adds up the balances. It reads each in its own transaction, so a writer between them would falsify the sum.
func (w worker) auditLedger(ctx context.Context) error {
	return w.runWithLock(ctx, ledgerLock, func(reader fence.Claim) error {
		buyerCents, err := w.readBalance(ctx, reader, "buyer")
		if err != nil {
			return err
		}
		if *isPaused {
			pauseProcess()
		}
		sellerCents, err := w.readBalance(ctx, reader, "seller")
		if err != nil {
			return err
		}
		fmt.Printf("audited %d + %d = %d cents\n", buyerCents, sellerCents, buyerCents+sellerCents)
		return nil
	}, client.WithShared())
}

func (w worker) readBalance(ctx context.Context, reader fence.Claim, account string) (cents int64, err error) {
	err = pgx.BeginFunc(ctx, w.database, func(tx pgx.Tx) error {
		if err := pgfence.CheckClaim(ctx, tx, ledgerLock, reader); err != nil {
			return err
		}
		return tx.QueryRow(ctx, "SELECT balance_cents FROM accounts WHERE name = $1", account).Scan(&cents)
	})
	return cents, err
}

// pauseProcess simulates a VM or garbage collection pause. It returns after SIGCONT.
func pauseProcess() {
	*isPaused = false
	fmt.Println("pausing (SIGSTOP) between two reads, with a shared lock")
	resumed := make(chan os.Signal, 1)
	signal.Notify(resumed, syscall.SIGCONT)
	defer signal.Stop(resumed)
	_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process can always signal itself.
	<-resumed
}
