package pgfence

// currentOrigin is the text that the table's comment must have. A failover or a recovery from an archive changes the
// timeline. A dump copies the comment to a table with another OID, or to another database or system.
const currentOrigin = `pg_catalog.format('marks of system %s, timeline %s, database %s, table %s',
		(pg_catalog.pg_control_system()).system_identifier, left(pg_walfile_name(pg_current_wal_lsn()), 8),
		(SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()), 'meridian.meridian_fence'::regclass::oid)`

// firstTimelinePattern matches the origins that Schema gives to an existing table without a comment, as version 0.7.0 created it.
const firstTimelinePattern = `'% timeline 00000001,%'`

const allowsMarkLoss = `nullif(current_setting('meridian.allow_mark_loss', true), '')::boolean IS TRUE`

// inspectServer starts each check. Its column rejection says why marks could be lost, or is null.
//
// An asynchronous standby is visible only while it is connected, and no setting of a promoted server shows that it was
// synchronous. So the statement rejects every promoted server. Senders for logical replication have a datid.
// The other columns make the commit wait for the disk, and give the transaction the timeouts
// that end a paused holder: between statements, and while it receives a result.
const inspectServer = `WITH server AS MATERIALIZED (SELECT CASE
	WHEN relpersistence = 'u' THEN 'a crash would erase the unlogged marks; run ALTER TABLE meridian.meridian_fence SET LOGGED'
	WHEN EXISTS (SELECT FROM pg_catalog.unnest(ARRAY[nspowner, relowner]) AS owner_id
		WHERE pg_get_userbyid(owner_id) NOT IN (current_user, 'pg_database_owner', coalesce(current_setting('meridian.fence_owner', true), ''))
			AND NOT pg_has_role(owner_id, (SELECT datdba FROM pg_catalog.pg_database WHERE datname = current_database()), 'MEMBER'))
		THEN 'the owners of schema meridian (' || pg_get_userbyid(nspowner) || ') and of its table meridian_fence (' || pg_get_userbyid(relowner)
			|| ') can erase marks; each must be the caller, the owner of the database, a superuser or the value of the setting meridian.fence_owner'
	WHEN ` + allowsMarkLoss + ` THEN NULL
	WHEN current_setting('fsync') = 'off' THEN 'fsync (off) must be on, or a power failure loses marks; or accept that with meridian.allow_mark_loss = on'
	WHEN current_setting('synchronous_standby_names') = '' AND EXISTS (
		SELECT FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) AS activity
		WHERE datid IS NULL AND application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_streaming_backup', 'barman_receive_wal'))
		THEN 'the promotion of an asynchronous standby would lose marks; set synchronous_standby_names, or accept that with meridian.allow_mark_loss = on'
	ELSE (SELECT 'the server or the table was promoted or restored, and may lack marks; stop all former holders, and then run '
			|| 'COMMENT ON TABLE meridian.meridian_fence IS ' || quote_literal(origin) || ' as its owner, or accept that with meridian.allow_mark_loss = on'
		FROM ` + currentOrigin + ` AS origin
		WHERE origin IS DISTINCT FROM (SELECT description FROM pg_catalog.pg_description
			WHERE objoid = pg_class.oid AND classoid = pg_class.tableoid AND objsubid = 0))
	END AS rejection,
	CASE WHEN current_setting('synchronous_commit') = 'off' AND NOT ` + allowsMarkLoss + `
		THEN set_config('synchronous_commit', 'local', true) END,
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
