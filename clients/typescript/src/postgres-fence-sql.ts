// Copies of the files in fence/pgfence/sql, with which test/repository compares them.

export const RAISE_MARK = String.raw`INSERT INTO meridian.meridian_fence AS mark (lock_name, token) VALUES ($1, $2)
ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)
RETURNING token, xmin::text::bigint <> mod(txid_current(), 4294967296),
	(SELECT relpersistence = 'u' FROM pg_catalog.pg_class WHERE oid = 'meridian.meridian_fence'::regclass::oid)
`;

/** The statement that createTable runs, for use in a migration tool. */
export const SCHEMA = String.raw`DO $$
DECLARE
	caller_search_path constant text := pg_catalog.current_setting('search_path');
	fence_schema pg_catalog.pg_namespace;
	fence_table pg_catalog.pg_class;
	trusted_roles oid[];
	older_table record;
	create_schema text := 'CREATE SCHEMA meridian; GRANT USAGE ON SCHEMA meridian TO PUBLIC; ';
BEGIN
	-- No function of another role may run with the caller's privileges.
	SET LOCAL search_path = pg_catalog, pg_temp;
	IF current_setting('transaction_isolation') <> 'read committed' THEN
		RAISE 'transaction_isolation (%) must be read committed, because an older snapshot can miss tables',
			current_setting('transaction_isolation');
	END IF;
	-- Serializes concurrent calls, also with those of version 0.6.0. The key is "meridian" in ASCII.
	-- Any role can hold this lock, so a call that creates nothing must not wait for it.
	IF NOT EXISTS (SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE nspname = 'meridian' AND relname = 'meridian_fence') THEN
		PERFORM pg_advisory_xact_lock(x'6d6572696469616e'::bigint);
	END IF;
	SELECT * INTO fence_schema FROM pg_namespace WHERE nspname = 'meridian';
	SELECT * INTO fence_table FROM pg_class WHERE relnamespace = fence_schema.oid AND relname = 'meridian_fence';
	IF fence_schema.oid IS NOT NULL THEN
		create_schema := '';
	END IF;

	-- The owner of the schema or the table can erase marks. A superuser is a member of every role.
	SELECT array_agg(pg_roles.oid) INTO trusted_roles FROM pg_roles, pg_database
	WHERE datname = current_database()
		AND (rolname IN (current_user, 'pg_database_owner') OR pg_has_role(pg_roles.oid, datdba, 'MEMBER'));
	IF fence_schema.nspowner <> ALL (trusted_roles) OR fence_table.relowner <> ALL (trusted_roles) THEN
		RAISE insufficient_privilege USING MESSAGE = format(
			'schema meridian (owner %s) and its table meridian_fence (owner %s) must belong to the caller (%I), '
			'the owner of the database or a superuser, because their owners can erase marks. '
			'Change the owner if you trust the present one, and otherwise rename the schema',
			fence_schema.nspowner::regrole, coalesce(fence_table.relowner::regrole::text, 'none'), current_user);
	END IF;

	-- Versions up to 0.6.0 kept their marks in any schema.
	FOR older_table IN
		SELECT oid::regclass AS name, relowner FROM pg_class
		WHERE relname = 'meridian_fence' AND relkind IN ('r', 'p') AND relpersistence <> 't'
			AND oid IS DISTINCT FROM fence_table.oid
			AND (SELECT count(*) FROM pg_attribute
				WHERE attrelid = pg_class.oid AND attname IN ('lock_name', 'token')) = 2
		ORDER BY relowner <> ALL (trusted_roles), oid
	LOOP
		IF fence_table.oid IS NULL THEN
			RAISE object_not_in_prerequisite_state USING MESSAGE = format(
				'table %1$s (owner %2$s) may have the marks of an older version. If your holders use it, run: '
				'BEGIN; %3$sALTER TABLE %1$s SET SCHEMA meridian; COMMIT; Otherwise rename it',
				older_table.name, older_table.relowner::regrole, create_schema);
		END IF;
		-- Another role's table must neither stop nor delay the caller, and pg_relation_size takes a lock.
		EXIT WHEN older_table.relowner <> ALL (trusted_roles);
		IF pg_relation_size(older_table.name) > 0 THEN
			RAISE object_not_in_prerequisite_state USING MESSAGE = format(
				'table %1$s may have marks that meridian.meridian_fence lacks. To keep them, run: '
				'BEGIN; LOCK %1$s; INSERT INTO meridian.meridian_fence AS mark SELECT lock_name, token FROM %1$s '
				'ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token); '
				'DROP TABLE %1$s; COMMIT; Otherwise rename it', older_table.name);
		END IF;
	END LOOP;

	IF fence_table.oid IS NULL THEN
		EXECUTE create_schema || 'CREATE TABLE meridian.meridian_fence '
			'(lock_name text COLLATE "C" PRIMARY KEY, token bigint NOT NULL CHECK (token > 0))';
	ELSIF fence_table.relkind <> 'r' THEN
		RAISE 'meridian.meridian_fence is partitioned or is not a table; replace it with an ordinary table';
	ELSIF fence_table.relpersistence = 'u' THEN
		RAISE 'a crash would erase the unlogged marks; run ALTER TABLE meridian.meridian_fence SET LOGGED';
	END IF;
	PERFORM set_config('search_path', caller_search_path, true);
END $$
`;
