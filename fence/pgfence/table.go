package pgfence

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// selectTables returns the quoted names of the database's mark tables, and why the first
// is unusable, or NULL. The first is the table that a merge keeps. It reads the catalog,
// so the result does not depend on search_path.
//
// A table that may have rows counts for every role, so no role writes past its marks. So does the primary
// table: the oldest nonempty one, or else the oldest. Another counts only if its owner can write the primary,
// or the caller has every privilege that a fence needs on it. pg_relation_size needs no privilege on the table.
const selectTables = `WITH candidate AS (
		SELECT class.oid, relowner, relnamespace, nspname, format('%I.%I', nspname, relname) AS name,
			relpersistence = 'u' AS is_unlogged, relkind = 'p' AS is_partitioned,
			first_value(class.oid) OVER (ORDER BY pg_catalog.pg_relation_size(class.oid) = 0, class.oid) AS primary_table
		FROM pg_catalog.pg_class class JOIN pg_catalog.pg_namespace namespace ON namespace.oid = relnamespace
		WHERE relname = 'meridian_fence' AND relkind IN ('r', 'p') AND relpersistence <> 't'
			AND (SELECT count(*) FROM pg_catalog.pg_attribute WHERE attrelid = class.oid AND attname IN ('lock_name', 'token')) = 2)
	SELECT array_agg(name ORDER BY is_unlogged, is_partitioned, nspname <> 'public', oid), CASE
		WHEN bool_and(is_unlogged) THEN
			format('table %s is unlogged, so a crash would erase its marks; run ALTER TABLE %s SET LOGGED', min(name), min(name))
		WHEN bool_and(is_unlogged OR is_partitioned) THEN
			format('table %s is partitioned; replace it with an ordinary table that has its rows', min(name) FILTER (WHERE is_partitioned))
		END
	FROM candidate
	WHERE (is_partitioned OR pg_catalog.pg_relation_size(oid) > 0
		OR oid = primary_table OR has_any_column_privilege(relowner, primary_table, 'INSERT, UPDATE')
		OR has_schema_privilege(relnamespace, 'USAGE') AND has_any_column_privilege(oid, 'SELECT')
			AND has_any_column_privilege(oid, 'INSERT') AND has_any_column_privilege(oid, 'UPDATE')) IS NOT FALSE`

// keepHigherMark completes an INSERT into a table with the alias "mark".
const keepHigherMark = `ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)`

// Schema is the statement that CreateTable runs, for use in a migration tool.
const Schema = `DO $$
DECLARE
	tables text[];
	defect text;
	duplicate text;
BEGIN
	IF current_setting('transaction_isolation') <> 'read committed' THEN
		RAISE 'transaction_isolation (%) must be read committed, because an older snapshot can miss tables and marks',
			current_setting('transaction_isolation');
	END IF;
	-- Serializes concurrent calls. The key is "meridian" in ASCII.
	PERFORM pg_advisory_xact_lock(x'6d6572696469616e'::bigint);
	SELECT * INTO tables, defect FROM (` + selectTables + `) AS found_tables;
	IF defect IS NOT NULL THEN
		RAISE USING MESSAGE = defect;
	END IF;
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
// drops the others. It keeps no unlogged or partitioned table, and fails if there is
// no other. Concurrent calls are safe. database must not be in a transaction.
func CreateTable(ctx context.Context, database Database) error {
	err := runTransaction(ctx, database, func(tx pgx.Tx) error {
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
	var defect *string
	switch err := tx.QueryRow(ctx, selectTables, unpreparedMode).Scan(&tables, &defect); {
	case err != nil:
		return "", fmt.Errorf("find table meridian_fence: %w", err)
	case len(tables) == 0:
		return "", errors.New(`table "meridian_fence" does not exist; pgfence.CreateTable creates it`)
	case len(tables) > 1:
		return "", fmt.Errorf("the database has several mark tables (%s), and each can lack a mark of another; pgfence.CreateTable merges them",
			strings.Join(tables, ", "))
	case defect != nil:
		return "", errors.New(*defect)
	}
	return tables[0], nil
}
