package main

// Without these, a stale holder's write would commit in PostgreSQL.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"fence-aborts-enclosing", "../fence/pgfence/transaction.go", "ROLLBACK AND CHAIN; ", ""},
		{"fence-own-transaction", "../fence/pgfence/transaction.go", ", BeginQuery: beginOwnTransaction", ""},
		{"fence-converted-name", "../fence/pgfence/encoding.go", "{unicodeEncoding, clientEncoding}", "{clientEncoding}"},
		{"fence-misread-name", "../fence/pgfence/encoding.go", "{unicodeEncoding, clientEncoding}", "{unicodeEncoding}"},
		{"fence-rejected-server", "../fence/pgfence/pgfence.go", "case rejection != nil:", "case rejection != nil && false:"},
		{"fence-origin-comment", "../fence/pgfence/table.go", "IF is_new_table OR origin", "IF false AND origin"},
		{"fence-missing-origin", "../fence/pgfence/statements.go", "WHERE origin IS DISTINCT FROM (", "WHERE origin <> ("},
		{"fence-promoted-origin", "../fence/pgfence/table.go", "is_new_table := fence_table.oid IS NULL;\n\tIF is_new_table", "is_new_table := true;\n\tIF fence_table.oid IS NULL"},
		{"fence-schema-owner", "../fence/pgfence/table.go", "fence_schema.nspowner <> ALL (trusted_roles) OR ", ""},
		{"fence-table-owner", "../fence/pgfence/table.go", " OR fence_table.relowner <> ALL (trusted_roles)", ""},
		{"fence-older-table", "../fence/pgfence/table.go", "oid IS DISTINCT FROM fence_table.oid", "oid <> fence_table.oid"},
		{"fence-restored-table", "../fence/pgfence/table.go", "pg_relation_size(older_table.name) > 0", "false"},
		{"fence-foreign-table", "../fence/pgfence/table.go", "EXIT WHEN older_table.relowner <> ALL (trusted_roles);", ""},
		{"fence-mode-end", "../fence/pgfence/table.go", "WHERE lock_name >= OLD.lock_name", "WHERE false AND lock_name >= OLD.lock_name"},
		{"fence-reader-lock", "../fence/pgfence/table.go", "slot_name FOR SHARE", "slot_name"},
		{"fence-waiting-successor", "../fence/pgfence/table.go", "IF permits = 0 THEN", "IF false THEN"},
		{"fence-mode-floor", "../fence/pgfence/table.go", "THEN mode_floor ELSE token END\n", "THEN mode_floor ELSE 1 END\n"},
		{"fence-slot-mark", "../fence/pgfence/table.go", "GREATEST(token, claim_token)", "claim_token"},
		{"fence-mode-savepoint", "../fence/pgfence/table.go", "count(*) > 1 INTO", "false INTO"},
		{"guard-mode-floor", "../fence/marks.go", "floor, slots = m.Newest.Token, nil", "slots = nil"},
		{"guard-running-slot", "../fence/guard.go", " && !l.runningSlots[claim.Slot]", ""},
		{"fence-search-path", "../fence/pgfence/table.go", "SET LOCAL search_path = pg_catalog, pg_temp;", ""},
	}...)

	// Without these, a stale holder's script would run in Redis.
	const script = "../fence/redisfence/lua/fence.lua"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"redis-exact-comparison", script, "mark and is_below(token, mark)", "mark and tonumber(token) < tonumber(mark)"},
		{"redis-token-length", script, "#a < #b or #a == #b and a < b", "a < b"},
		{"redis-valid-mark", script, "newest and not is_token(newest)", "false"},
		{"redis-evicted-mark", script, "if missing_key then", "if false then"},
		{"redis-mode-change", script, " and permits == newest_permits", " and newest_permits"},
		{"redis-mode-floor", script, "pad(permits) .. pad(lock.newest)", "pad(permits) .. pad('0')"},
		{"redis-slot-mark", script, "if is_permit then", "if false then"},
		{"redis-newest-reader", script, "is_below(token, lock.newest) and lock.newest or token", "token"},
		{"redis-append-only", script, "not string.find(persistence, 'aof_enabled:1', 1, true)", "false"},
		{"redis-sync-settings", script, "raises_mark and sync_settings == 'unknown'", "false"},
		{"redis-attached-replica", script, "string.find(replication, 'state=online', 1, true)", "false"},
		{"redis-promoted-replica", script, "byte_count ~= '0'", "false"},
		{"redis-reset-statistics", script, "cmdstat_config|resetstat", "no_such_field"},
		{"redis-flushed-mark", script, "not redis.call('GET', setup_key)", "false"},
		{"redis-flushed-cluster", script, "cmdstat_flush%a+", "cmdstat_none"},
		{"redis-pipeline", "../fence/redisfence/redisfence.go", "; isPipeline {", "; isPipeline && false {"},
	}...)

	// Without these, a service would run a stale holder's request, or its successor would wait for it forever.
	unitTestMutations = append(unitTestMutations, []mutation{
		{"guard-cancels-stale", "../fence/guard.go", "l.cancelStaleOperations(lock, claim)", ""},
		{"guard-cancels-only-conflicts", "../fence/guard.go", " && running.conflictsWith(successor)", ""},
		{"header-lock", "../fence/header.go", "if lock != r.Lock {", "if lock == \"\" {"},
		{"header-mode", "../fence/header.go", "return found, r.checkMode(found)", "return found, nil"},
		{"service-validation", "../fence/servicefence/servicefence.go", "if !isValidated {", "if !isValidated && false {"},
		{"service-file-lock", "../fence/servicefence/file_lock.go", "unix.LOCK_EX|", "unix.LOCK_SH|"},
		{"service-replaced-file", "../fence/servicefence/file_lock.go", " || current.Ino != l.identity.Ino", ""},
		{"service-lock-generation", "../fence/servicefence/lock_cache.go", "c.lastGeneration++", ""},
		{"service-pinned-lock", "../fence/servicefence/lock_cache.go", "evicted.pinCount == 0", "evicted != nil"},
		{"service-lock-bound", "../fence/servicefence/lock_cache.go", "len(c.locks) > maxLockCount", "false"},
		{"grpc-unlisted-stream", "../fence/grpcfence/grpcfence.go", "!slices.Contains(allowedStreams, info.FullMethod)", "false"},
		{"grpc-handler-error", "../fence/grpcfence/grpcfence.go", "return operationErr\n", "return ConvertError(operationErr)\n"},
		{"grpc-downstream-error", "../fence/grpcfence/grpcfence.go", "!isLocal && ", "!isLocal && false && "},
		{"http-abandoned-read", "../fence/httpfence/httpfence.go", "request.Body = body", "_ = body"},
		{"service-slot", "../fence/servicefence/servicefence.go", "case slot != claim.Slot:", "case slot < 0:"},
		{"http-read-deadline", "../fence/httpfence/httpfence.go", "_ = controller.SetReadDeadline(expiredDeadline)", ""},
		{"http-ended-request", "../fence/httpfence/httpfence.go", "if !detachRequest() {", "if request.Context().Err() != nil {"},
		{"http-abandoned-write", "../fence/httpfence/interrupt.go", "case <-ctx.Done():", "case <-context.Background().Done():"},
		{"http-write-deadline", "../fence/httpfence/httpfence.go", "_ = controller.SetWriteDeadline(expiredDeadline)", ""},
	}...)

	// Without these, a stale holder's transaction would commit in MySQL, or valid holders would block each other.
	const mysqlTransaction = "../fence/mysqlfence/transaction.go"
	const mysqlCheck, mysqlRows = "../fence/mysqlfence/mysqlfence.go", "../fence/mysqlfence/rows.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"mysql-rollback", mysqlTransaction, "if !isCommitted {", "if !isCommitted && false {"},
		{"mysql-discarded-connection", "../fence/mysqlfence/connection.go", "_ = connection.Raw(func(any) error { return driver.ErrBadConn })", "_ = driver.ErrBadConn"},
		{"mysql-shared-read", mysqlRows, `" LOCK IN SHARE MODE"`, `""`},
		{"mysql-exclusive-read", mysqlRows, `" FOR UPDATE"`, `""`},
		{"mysql-late-snapshot", mysqlCheck, "\tclaim := check.claim\n", "\tclaim := check.claim\n\t_, _ = rows.readSnapshot(modeSlot, \"\")\n"},
		{"mysql-mode-start", mysqlCheck, "check, mode.permits)", "check, claim.Permits)"},
		{"mysql-mode-start-lock", mysqlCheck, "modeStartSlot, exclusiveLock)", "modeStartSlot, sharedLock)"},
		{"mysql-flush-mode", "../fence/mysqlfence/connection.go", "case s.flushMode != 1:", "case s.flushMode < 0:"},
		{"mysql-other-server", "../fence/mysqlfence/connection.go", "case s.recordedServer.V != s.origin:", "case false:"},
		{"mysql-restored-table", "../fence/mysqlfence/connection.go", "UNIX_TIMESTAMP(CREATE_TIME)", "0"},
		{"mysql-empty-table", "../fence/mysqlfence/connection.go", `"SELECT token FROM " + tableName + " WHERE " + setUpRow`, `"SELECT " + selectOrigin`},
		{"mysql-statement-log", "../fence/mysqlfence/table.go", "'STATEMENT', NULL, -1)", "'STATEMENT', -1, -1)"},
		{"mysql-replaced-table", "../fence/mysqlfence/connection.go", "if origin != s.origin {", "if false {"},
		{"mysql-idle-timeout", "../fence/mysqlfence/connection.go", "min(settings.waitTimeout, idleTimeout)", "settings.waitTimeout"},
		{"mysql-newest-token", mysqlCheck, "isNewest || raisedMode != mode", "isNewest && raisedMode != mode"},
		{"mysql-uncommitted-read", mysqlCheck, "newestSlot, onlyIfCommitted)", `newestSlot, "")`},
		{"mysql-engine", "../fence/mysqlfence/table.go", "engine != expectedEngine || ", ""},
	}...)

	// Without these, two readers of one log would apply different records.
	const logFilter = "../fence/logfence/logfence.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"log-repeated-record", logFilter, "case offset < f.state.NextOffset:", "case false:"},
		{"log-dropped-slot", logFilter, "index < len(resources)-1", "index < 0"},
		{"log-missing-record", logFilter, "case offset > f.state.NextOffset:", "case false:"},
	}...)

	// Without these, a manifest would take a late or repeated write.
	const manifest, s3Replace = "../fence/s3fence/s3fence.go", "../fence/s3fence/replace.go"
	unitTestMutations = append(unitTestMutations, []mutation{
		{"s3-own-write", s3Replace, "case slices.Contains(stored.RecentWriteIDs, r.priority.WriteID):", "case slices.Contains(stored.RecentWriteIDs, \"\"):"},
		{"s3-displaced-write", s3Replace, "case stored.Revision-r.pendingRevision >= int64(len(stored.RecentWriteIDs)):", "case false:"},
		{"s3-revision", s3Replace, "stored.Revision++", ""},
		{"s3-marks", s3Replace, "stored.Marks.Raise(m.lock, r.claim)", "r.claim.Validate(m.lock)"},
		{"s3-priority", s3Replace, "stored); pause > 0 {", "stored); pause > time.Hour {"},
		{"s3-served-request", s3Replace, "cmp.Or(other, stored.ServedRequest)", "cmp.Or(stored.ServedRequest)"},
		{"s3-replaced-manifest", manifest, "stored.ID != m.id {", "false {"},
		{"s3-lock", manifest, "case stored.Lock != m.lock:", "case false:"},
		{"s3-probe", manifest, "return manifest, probeConditions(ctx, manifest.object)", "return manifest, ctx.Err()"},
	}...)
}
