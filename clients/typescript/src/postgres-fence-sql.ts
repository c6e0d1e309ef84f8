// Copies of the files in fence/pgfence/sql, with which test/repository compares them.

export const RAISE_MARK = String.raw`WITH server AS MATERIALIZED (SELECT CASE
	WHEN relpersistence = 'u' THEN 'a crash would erase the unlogged marks; run ALTER TABLE meridian.meridian_fence SET LOGGED'
	WHEN EXISTS (SELECT FROM pg_catalog.unnest(ARRAY[nspowner, relowner]) AS owner_id
		WHERE pg_get_userbyid(owner_id) NOT IN (current_user, 'pg_database_owner', coalesce(current_setting('meridian.fence_owner', true), ''))
			AND NOT pg_has_role(owner_id, (SELECT datdba FROM pg_catalog.pg_database WHERE datname = current_database()), 'MEMBER'))
		THEN 'the owners of schema meridian (' || pg_get_userbyid(nspowner) || ') and of its table meridian_fence (' || pg_get_userbyid(relowner)
			|| ') can erase marks; each must be the caller, the owner of the database, a superuser or the value of the setting meridian.fence_owner'
	WHEN nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean IS TRUE THEN NULL
	WHEN current_setting('fsync') = 'off' THEN 'fsync (off) must be on, or a power failure loses marks; or accept that with meridian.allow_mark_loss = on'
	WHEN current_setting('synchronous_standby_names') = '' AND EXISTS (
		SELECT FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) AS activity
		WHERE datid IS NULL AND application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_streaming_backup', 'barman_receive_wal'))
		THEN 'the promotion of an asynchronous standby would lose marks; set synchronous_standby_names, or accept that with meridian.allow_mark_loss = on'
	ELSE (SELECT 'the server or the table was promoted or restored, and may lack marks; stop all former holders, and then run '
			|| 'COMMENT ON TABLE meridian.meridian_fence IS ' || quote_literal(origin) || ' as its owner, or accept that with meridian.allow_mark_loss = on'
		FROM pg_catalog.format('marks of system %s, timeline %s, database %s, table %s',
		(pg_catalog.pg_control_system()).system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8),
		(SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()), 'meridian.meridian_fence'::regclass::oid) AS origin
		WHERE origin IS DISTINCT FROM (SELECT description FROM pg_catalog.pg_description
			WHERE objoid = pg_class.oid AND classoid = pg_class.tableoid AND objsubid = 0))
	END AS rejection,
	CASE WHEN current_setting('synchronous_commit') = 'off' AND NOT nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean IS TRUE
		THEN set_config('synchronous_commit', 'local', true) END,
	CASE current_setting('idle_in_transaction_session_timeout') WHEN '0' THEN set_config('idle_in_transaction_session_timeout', '10s', true) END,
	CASE current_setting('tcp_user_timeout') WHEN '0' THEN set_config('tcp_user_timeout', '10s', true) END
	FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
	WHERE pg_class.oid = 'meridian.meridian_fence'::regclass::oid), raised AS (
	INSERT INTO meridian.meridian_fence AS mark (lock_name, token) SELECT $1::text, $2::bigint FROM server WHERE rejection IS NULL
	ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)
	RETURNING token AS mark, xmin::text::bigint <> mod(txid_current(), 4294967296) AS is_in_savepoint)
SELECT coalesce(mark, 0), coalesce(is_in_savepoint, false), rejection FROM server LEFT JOIN raised ON true
`;

export const RAISE_MODE_MARKS = String.raw`WITH server AS MATERIALIZED (SELECT CASE
	WHEN relpersistence = 'u' THEN 'a crash would erase the unlogged marks; run ALTER TABLE meridian.meridian_fence SET LOGGED'
	WHEN EXISTS (SELECT FROM pg_catalog.unnest(ARRAY[nspowner, relowner]) AS owner_id
		WHERE pg_get_userbyid(owner_id) NOT IN (current_user, 'pg_database_owner', coalesce(current_setting('meridian.fence_owner', true), ''))
			AND NOT pg_has_role(owner_id, (SELECT datdba FROM pg_catalog.pg_database WHERE datname = current_database()), 'MEMBER'))
		THEN 'the owners of schema meridian (' || pg_get_userbyid(nspowner) || ') and of its table meridian_fence (' || pg_get_userbyid(relowner)
			|| ') can erase marks; each must be the caller, the owner of the database, a superuser or the value of the setting meridian.fence_owner'
	WHEN nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean IS TRUE THEN NULL
	WHEN current_setting('fsync') = 'off' THEN 'fsync (off) must be on, or a power failure loses marks; or accept that with meridian.allow_mark_loss = on'
	WHEN current_setting('synchronous_standby_names') = '' AND EXISTS (
		SELECT FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) AS activity
		WHERE datid IS NULL AND application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_streaming_backup', 'barman_receive_wal'))
		THEN 'the promotion of an asynchronous standby would lose marks; set synchronous_standby_names, or accept that with meridian.allow_mark_loss = on'
	ELSE (SELECT 'the server or the table was promoted or restored, and may lack marks; stop all former holders, and then run '
			|| 'COMMENT ON TABLE meridian.meridian_fence IS ' || quote_literal(origin) || ' as its owner, or accept that with meridian.allow_mark_loss = on'
		FROM pg_catalog.format('marks of system %s, timeline %s, database %s, table %s',
		(pg_catalog.pg_control_system()).system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8),
		(SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()), 'meridian.meridian_fence'::regclass::oid) AS origin
		WHERE origin IS DISTINCT FROM (SELECT description FROM pg_catalog.pg_description
			WHERE objoid = pg_class.oid AND classoid = pg_class.tableoid AND objsubid = 0))
	END AS rejection,
	CASE WHEN current_setting('synchronous_commit') = 'off' AND NOT nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean IS TRUE
		THEN set_config('synchronous_commit', 'local', true) END,
	CASE current_setting('idle_in_transaction_session_timeout') WHEN '0' THEN set_config('idle_in_transaction_session_timeout', '10s', true) END,
	CASE current_setting('tcp_user_timeout') WHEN '0' THEN set_config('tcp_user_timeout', '10s', true) END
	FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
	WHERE pg_class.oid = 'meridian.meridian_fence'::regclass::oid)
SELECT coalesce(mark, 0), coalesce(is_in_savepoint, false), rejection
FROM server LEFT JOIN meridian.raise_mode_marks(CASE WHEN rejection IS NULL THEN $1::text END, $2, $3, $4) ON true
`;

/** The statement that createTable runs, for use in a migration tool. */
export const SCHEMA = String.raw`DO $$
DECLARE
	caller_search_path constant text := pg_catalog.current_setting('search_path');
	fence_schema pg_catalog.pg_namespace;
	fence_table pg_catalog.pg_class;
	trusted_roles oid[];
	older_table record;
	is_new_table boolean;
	origin text;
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
		AND (rolname IN (current_user, 'pg_database_owner', current_setting('meridian.fence_owner', true))
			OR pg_has_role(pg_roles.oid, datdba, 'MEMBER'));
	IF fence_schema.nspowner <> ALL (trusted_roles) OR fence_table.relowner <> ALL (trusted_roles) THEN
		RAISE insufficient_privilege USING MESSAGE = format(
			'schema meridian (owner %s) and its table meridian_fence (owner %s) must belong to the caller (%I), '
			'the owner of the database or a superuser, because their owners can erase marks. '
			'If you trust the present owner, name it in the setting meridian.fence_owner. Otherwise rename the schema',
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
				'BEGIN; %3$sALTER TABLE %1$s SET SCHEMA meridian; GRANT CREATE ON SCHEMA meridian TO %2$s; COMMIT; '
				'Otherwise rename it',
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

	is_new_table := fence_table.oid IS NULL;
	IF is_new_table THEN
		EXECUTE create_schema || 'CREATE TABLE meridian.meridian_fence '
			'(lock_name text COLLATE "C" PRIMARY KEY, token bigint NOT NULL CHECK (token > 0))';
	ELSIF fence_table.relkind <> 'r' THEN
		RAISE 'meridian.meridian_fence is partitioned or is not a table; replace it with an ordinary table';
	ELSIF fence_table.relpersistence = 'u' THEN
		RAISE 'a crash would erase the unlogged marks; run ALTER TABLE meridian.meridian_fence SET LOGGED';
	END IF;

	-- Each check compares the comment with the table's current origin, to notice a failover or a restore.
	SELECT * INTO fence_table FROM pg_class WHERE oid = 'meridian.meridian_fence'::regclass::oid;
	IF pg_has_role(fence_table.relowner, 'USAGE') AND obj_description(fence_table.oid, 'pg_class') IS NULL
		AND NOT nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean IS TRUE THEN
		origin := pg_catalog.format('marks of system %s, timeline %s, database %s, table %s',
		(pg_catalog.pg_control_system()).system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8),
		(SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()), 'meridian.meridian_fence'::regclass::oid);
		IF is_new_table OR origin LIKE '% timeline 00000001,%' THEN
			EXECUTE format('COMMENT ON TABLE meridian.meridian_fence IS %L', origin);
		END IF;
	END IF;

	-- Shared grants and permits need more than the table, which only its owner can add.
	IF pg_has_role(fence_table.relowner, 'USAGE') AND has_schema_privilege('meridian', 'CREATE')
		AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = fence_table.oid AND tgname = 'end_mode') THEN
		-- In the row of a lock, token is the highest of any mode. If mode_token equals it, that grant was one of
		-- mode_permits permits, or shared if that is 0, and mode_floor is the highest token of another mode.
		-- A statement that knows no modes raises only token, which thereby becomes exclusive.
		-- The mark of a slot is in the row LOCK || chr(31) || SLOT. Readers lock LOCK || chr(31).
		-- This statement also serializes concurrent calls.
		ALTER TABLE meridian.meridian_fence ADD IF NOT EXISTS mode_token bigint,
			ADD IF NOT EXISTS mode_permits integer, ADD IF NOT EXISTS mode_floor bigint;

		-- Waits for the transactions of the mode that ends. Above READ COMMITTED, the writes fail
		-- whichever side has the older snapshot.
		CREATE OR REPLACE FUNCTION meridian.end_mode() RETURNS trigger
		LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $function$
		BEGIN
			UPDATE meridian.meridian_fence SET token = token
			WHERE lock_name >= OLD.lock_name COLLATE "C" || chr(31) AND lock_name < OLD.lock_name COLLATE "C" || chr(32);
			RETURN NULL;
		END $function$;
		DROP TRIGGER IF EXISTS end_mode ON meridian.meridian_fence;
		CREATE TRIGGER end_mode AFTER UPDATE ON meridian.meridian_fence FOR EACH ROW
		WHEN (OLD.mode_token = OLD.token AND (NEW.mode_token <> NEW.token OR NEW.mode_permits <> OLD.mode_permits))
		EXECUTE FUNCTION meridian.end_mode();

		-- The caller must roll back if claim_token is below mark, or if another result is true.
		-- Under SERIALIZABLE, a sequential scan would conflict with the write of every other slot.
		CREATE OR REPLACE FUNCTION meridian.raise_mode_marks(claim_lock text, claim_token bigint, permits integer, slot integer,
			OUT mark bigint, OUT is_in_savepoint boolean, OUT is_unlogged boolean)
		LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $function$
		DECLARE
			slot_name constant text := claim_lock || chr(31) || CASE WHEN permits > 0 THEN slot::text ELSE '' END;
		BEGIN
			IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'meridian.meridian_fence'::regclass::oid
				AND tgname = 'end_mode' AND tgenabled IN ('O', 'A')) THEN
				RAISE undefined_function USING MESSAGE = 'trigger end_mode of meridian.meridian_fence is missing or disabled';
			END IF;
			-- A share lock skips the row's queue, so overlapping readers would starve a successor that waits in end_mode.
			-- Its uncommitted token exceeds the lock's. Comparing xmax usually saves reading pg_locks.
			IF permits = 0 THEN
				SELECT lock_row.token + 1, false, false INTO mark, is_in_savepoint, is_unlogged
				FROM meridian.meridian_fence AS lock_row, meridian.meridian_fence AS slot_row
				WHERE lock_row.lock_name = claim_lock AND slot_row.lock_name = slot_name AND lock_row.token >= claim_token
					AND CASE WHEN lock_row.xmax::text NOT IN ('0', lock_row.xmin::text) THEN EXISTS (
						SELECT FROM pg_locks JOIN pg_database ON pg_database.oid = database
						WHERE locktype = 'tuple' AND mode = 'ExclusiveLock' AND datname = current_database()
							AND relation = slot_row.tableoid AND format('(%s,%s)', page, tuple) = slot_row.ctid::text) END;
				IF FOUND THEN
					RETURN;
				END IF;
			END IF;
			-- Writing the lock's row blocks the first check of every other grant, so later checks only read it.
			-- A slot's row is inserted only behind that write, so that end_mode cannot miss it.
			IF NOT EXISTS (SELECT FROM meridian.meridian_fence AS lock_row, meridian.meridian_fence AS slot_row
				WHERE lock_row.lock_name = claim_lock AND slot_row.lock_name = slot_name AND lock_row.token >= claim_token
					AND lock_row.mode_token = lock_row.token AND lock_row.mode_permits = permits) THEN
				INSERT INTO meridian.meridian_fence AS lock_row (lock_name, token) VALUES (claim_lock, 1)
				ON CONFLICT (lock_name) DO UPDATE SET token = lock_row.token;
				UPDATE meridian.meridian_fence SET token = claim_token, mode_token = claim_token, mode_permits = permits,
					mode_floor = CASE WHEN mode_token = token AND mode_permits = permits THEN mode_floor ELSE token END
				WHERE lock_name = claim_lock AND token <= claim_token;
				INSERT INTO meridian.meridian_fence (lock_name, token) VALUES (slot_name, 1) ON CONFLICT DO NOTHING;
			END IF;
			IF permits > 0 THEN
				UPDATE meridian.meridian_fence SET token = GREATEST(token, claim_token) WHERE lock_name = slot_name
				RETURNING token INTO STRICT mark;
			ELSE
				SELECT token INTO STRICT mark FROM meridian.meridian_fence WHERE lock_name = slot_name FOR SHARE;
			END IF;
			-- The mode may have ended during that wait.
			SELECT GREATEST(mark, CASE WHEN mode_token = token AND mode_permits = permits THEN mode_floor ELSE token END)
			INTO STRICT mark FROM meridian.meridian_fence WHERE lock_name = claim_lock;
			-- A savepoint that has locked a row holds a lock on its own transaction ID.
			SELECT count(*) > 1 INTO is_in_savepoint FROM pg_locks WHERE locktype = 'transactionid' AND pid = pg_backend_pid();
			SELECT relpersistence = 'u' INTO is_unlogged FROM pg_class WHERE oid = 'meridian.meridian_fence'::regclass::oid;
		END $function$;
		GRANT EXECUTE ON FUNCTION meridian.raise_mode_marks TO PUBLIC;
	END IF;
	PERFORM set_config('search_path', caller_search_path, true);
END $$
`;
