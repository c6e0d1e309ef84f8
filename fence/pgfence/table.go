package pgfence

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// selectTables returns the quoted names of the database's mark tables, and whether
// one is unlogged. It reads the catalog, so the result depends on neither
// search_path nor the role. The first name is the table that a merge keeps.
const selectTables = `SELECT array_agg(format('%I.%I', nspname, relname) ORDER BY nspname <> 'public', class.oid),
		bool_or(relpersistence = 'u') IS TRUE
	FROM pg_catalog.pg_class class JOIN pg_catalog.pg_namespace namespace ON namespace.oid = relnamespace
	WHERE relname = 'meridian_fence' AND relkind IN ('r', 'p') AND relpersistence <> 't'`

// keepHigherMark completes an INSERT into a table with the alias "mark".
const keepHigherMark = `ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)`

// Schema is the statement that CreateTable runs, for use in a migration tool.
const Schema = `DO $$
DECLARE
	tables text[];
	duplicate text;
BEGIN
	IF current_setting('transaction_isolation') <> 'read committed' THEN
		RAISE 'transaction_isolation (%) must be read committed, because an older snapshot can miss tables and marks',
			current_setting('transaction_isolation');
	END IF;
	-- Serializes concurrent calls. The key is "meridian" in ASCII.
	PERFORM pg_advisory_xact_lock(x'6d6572696469616e'::bigint);
	SELECT names INTO tables FROM (` + selectTables + `) AS found_tables (names);
	IF tables IS NULL THEN
		EXECUTE format('CREATE TABLE %I.meridian_fence (lock_name text COLLATE "C" PRIMARY KEY, token bigint NOT NULL CHECK (token > 0))',
			coalesce((SELECT name FROM unnest(current_schemas(false)) name WHERE name !~ '^pg_' LIMIT 1), 'public'));
		RETURN;
	END IF;
	FOREACH duplicate IN ARRAY tables[2:] LOOP
		BEGIN
			EXECUTE format('LOCK TABLE %s', duplicate);
			EXECUTE format('INSERT INTO %s AS mark (lock_name, token) SELECT lock_name, token FROM %s ` + keepHigherMark + `',
				tables[1], duplicate);
			EXECUTE format('DROP TABLE %s', duplicate);
		EXCEPTION WHEN insufficient_privilege THEN
			RAISE insufficient_privilege USING MESSAGE = format(
				'to merge %s into %s, use a role that owns the first and can write the second: %s', duplicate, tables[1], SQLERRM);
		END;
	END LOOP;
END $$`

// CreateTable leaves the database with exactly one table meridian_fence. If there
// is none, it creates one in the first permanent schema of search_path. If there is
// one in any schema, it changes nothing and needs no privilege. If there are
// several, it merges their marks into the one in public, or else the oldest, and
// drops the others. Concurrent calls are safe.
func CreateTable(ctx context.Context, database Database) error {
	err := pgx.BeginTxFunc(ctx, database, readCommitted, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, Schema)
		return err
	})
	if err != nil {
		return fmt.Errorf("create table meridian_fence: %w", err)
	}
	return nil
}

// findTable returns the quoted, schema-qualified name of the only mark table.
func findTable(ctx context.Context, tx pgx.Tx) (string, error) {
	var tables []string
	var isUnlogged bool
	switch err := tx.QueryRow(ctx, selectTables, unpreparedMode).Scan(&tables, &isUnlogged); {
	case err != nil:
		return "", fmt.Errorf("find table meridian_fence: %w", err)
	case len(tables) == 0:
		return "", errors.New(`table "meridian_fence" does not exist; pgfence.CreateTable creates it`)
	case len(tables) > 1:
		return "", fmt.Errorf("the database has several mark tables (%s), and each can lack a mark of another; pgfence.CreateTable merges them",
			strings.Join(tables, ", "))
	case isUnlogged:
		return "", fmt.Errorf("table %s is unlogged, so a crash would erase its marks; run ALTER TABLE %[1]s SET LOGGED", tables[0])
	}
	return tables[0], nil
}
