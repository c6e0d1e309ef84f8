WITH server AS MATERIALIZED (SELECT CASE
	WHEN relpersistence = 'u' THEN 'a crash would erase the unlogged marks; run ALTER TABLE meridian.meridian_fence SET LOGGED'
	WHEN EXISTS (SELECT FROM pg_catalog.unnest(ARRAY[nspowner, relowner]) AS owner_id
		WHERE pg_get_userbyid(owner_id) NOT IN (current_user, 'pg_database_owner', coalesce(current_setting('meridian.fence_owner', true), ''))
			AND NOT pg_has_role(owner_id, (SELECT datdba FROM pg_catalog.pg_database WHERE datname = current_database()), 'MEMBER'))
		THEN 'the owners of schema meridian (' || pg_get_userbyid(nspowner) || ') and of its table meridian_fence (' || pg_get_userbyid(relowner)
			|| ') can erase marks; each must be the caller, the owner of the database, a superuser or the value of the setting meridian.fence_owner'
	WHEN current_setting('synchronous_standby_names') <> '' OR nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean THEN NULL
	WHEN EXISTS (SELECT FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) AS activity
		WHERE datid IS NULL AND application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_streaming_backup', 'barman_receive_wal'))
		THEN 'the promotion of an asynchronous standby would lose marks; set synchronous_standby_names, or accept that with meridian.allow_mark_loss = on'
	WHEN ltrim(left(pg_walfile_name(pg_current_wal_lsn()), 8), '0') NOT IN ('1', coalesce(current_setting('meridian.verified_timeline', true), ''))
		THEN 'the server was promoted or restored without synchronous_standby_names, and may lack marks; stop all former holders, and then run '
			|| 'ALTER DATABASE ' || quote_ident(current_database()) || ' SET meridian.verified_timeline = '
			|| quote_literal(ltrim(left(pg_walfile_name(pg_current_wal_lsn()), 8), '0')) || ', and reconnect'
	END AS rejection,
	CASE current_setting('idle_in_transaction_session_timeout') WHEN '0' THEN set_config('idle_in_transaction_session_timeout', '10s', true) END,
	CASE current_setting('tcp_user_timeout') WHEN '0' THEN set_config('tcp_user_timeout', '10s', true) END
	FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
	WHERE pg_class.oid = 'meridian.meridian_fence'::regclass::oid)
SELECT coalesce(mark, 0), coalesce(is_in_savepoint, false), rejection
FROM server LEFT JOIN meridian.raise_mode_marks(CASE WHEN rejection IS NULL THEN $1::text END, $2, $3, $4) ON true
