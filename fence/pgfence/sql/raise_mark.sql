WITH server AS MATERIALIZED (SELECT CASE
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
