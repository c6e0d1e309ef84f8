WITH candidate AS (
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
			AND has_any_column_privilege(oid, 'INSERT') AND has_any_column_privilege(oid, 'UPDATE')) IS NOT FALSE
