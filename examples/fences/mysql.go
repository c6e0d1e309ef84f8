package main

import (
	"context"
	"database/sql"

	_ "github.com/go-sql-driver/mysql"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/mysqlfence"
	"github.com/cinderholt/meridian/internal/fenceexample"
)

func runMySQLExample(ctx context.Context, meridian *client.Client, dataSourceName string) error {
	database, err := sql.Open("mysql", dataSourceName)
	if err != nil {
		return err
	}
	defer database.Close()
	if err := mysqlfence.CreateTable(ctx, database); err != nil {
		return err
	}
	if _, err := database.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS example_payments (amount INT)"); err != nil {
		return err
	}

	const lock = "us-east/settlement"
	return fenceexample.ShowLateWrite(ctx, meridian, lock, func(claim fence.Claim) error {
		return mysqlfence.RunWithClaims(ctx, database, map[string]fence.Claim{lock: claim}, func(tx *sql.Tx) error {
			_, err := tx.ExecContext(ctx, "INSERT INTO example_payments VALUES (?)", 100)
			return err
		})
	})
}
