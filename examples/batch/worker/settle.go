package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
)

// settleJob holds a permit throughout, and the ledger's exclusive lock only for each trade.
func (w worker) settleJob(ctx context.Context) error {
	return w.runWithLock(ctx, jobsLock, func(permit fence.Claim) error {
		for {
			err := w.runWithLock(ctx, ledgerLock, func(writer fence.Claim) error { return w.settleNextTrade(ctx, permit, writer) })
			if errors.Is(err, pgx.ErrNoRows) {
				fmt.Printf("settled job %d in slot %d\n", *job, permit.Slot)
				return nil
			} else if err != nil {
				return err
			}
		}
	}, client.WithPermits(permitCount))
}

// settleNextTrade returns pgx.ErrNoRows if the job has no unsettled trade.
func (w worker) settleNextTrade(ctx context.Context, permit, writer fence.Claim) error {
	return pgx.BeginFunc(ctx, w.database, func(tx pgx.Tx) error {
		// Every transaction checks its locks in sorted order, so that two cannot deadlock.
		if err := pgfence.CheckClaim(ctx, tx, jobsLock, permit); err != nil {
			return err
		}
		if err := pgfence.CheckClaim(ctx, tx, ledgerLock, writer); err != nil {
			return err
		}
		var cents int64
		if err := tx.QueryRow(ctx, `UPDATE trades SET slot = $2 WHERE id = (SELECT min(id) FROM trades WHERE job = $1 AND slot IS NULL)
			RETURNING amount_cents`, *job, permit.Slot).Scan(&cents); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "UPDATE accounts SET balance_cents = balance_cents + $1::bigint * CASE name WHEN 'seller' THEN 1 ELSE -1 END", cents)
		return err
	})
}
