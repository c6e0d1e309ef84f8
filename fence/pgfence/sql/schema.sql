DO $$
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
	SELECT names INTO tables FROM (SELECT array_agg(format('%I.%I', nspname, relname) ORDER BY nspname <> 'public', class.oid),
		bool_or(relpersistence = 'u') IS TRUE
	FROM pg_catalog.pg_class class JOIN pg_catalog.pg_namespace namespace ON namespace.oid = relnamespace
	WHERE relname = 'meridian_fence' AND relkind IN ('r', 'p') AND relpersistence <> 't') AS found_tables (names);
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
