DO $$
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
	SELECT * INTO tables, defect FROM (WITH candidate AS (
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
			AND has_any_column_privilege(oid, 'INSERT') AND has_any_column_privilege(oid, 'UPDATE')) IS NOT FALSE) AS found_tables;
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
			EXECUTE format('INSERT INTO %s AS mark (lock_name, token) SELECT lock_name, token FROM %s ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)',
				tables[1], duplicate);
			EXECUTE format('DROP TABLE %s', duplicate);
		EXCEPTION WHEN insufficient_privilege THEN
			RAISE insufficient_privilege USING MESSAGE = format(
				'to merge %s into %s, use a role that owns the first and can write the second: %s', duplicate, tables[1], SQLERRM);
		END;
	END LOOP;
END $$
