package pgfence

// inspectServer starts each check. Its column rejection says why marks could be lost, or is null.
//
// An asynchronous standby is visible only while it is connected, so the statement also rejects the promoted server, whose
// timeline is above 1. Senders for logical replication have a datid. The last two columns give the
// transaction the timeouts that end a paused holder: between statements, and while it receives a result.
const inspectServer = `WITH server AS MATERIALIZED (SELECT CASE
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
	WHERE pg_class.oid = 'meridian.meridian_fence'::regclass::oid)`

// raiseMark locks the row until the transaction ends. It writes the row even if
// the token is unchanged: above READ COMMITTED, that is what fails a successor
// whose snapshot predates this transaction's commit. Its second result detects a
// savepoint, in which a row gets another ID than the transaction's 32 low bits.
const raiseMark = inspectServer + `, raised AS (
	INSERT INTO meridian.meridian_fence AS mark (lock_name, token) SELECT $1::text, $2::bigint FROM server WHERE rejection IS NULL
	ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)
	RETURNING token AS mark, xmin::text::bigint <> mod(txid_current(), 4294967296) AS is_in_savepoint)
SELECT coalesce(mark, 0), coalesce(is_in_savepoint, false), rejection FROM server LEFT JOIN raised ON true`

// raiseModeMarks is raiseMark for a shared grant or a permit. Schema defines the function, which a null argument skips.
const raiseModeMarks = inspectServer + `
SELECT coalesce(mark, 0), coalesce(is_in_savepoint, false), rejection
FROM server LEFT JOIN meridian.raise_mode_marks(CASE WHEN rejection IS NULL THEN $1::text END, $2, $3, $4) ON true`
