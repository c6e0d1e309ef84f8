SELECT array_agg(format('%I.%I', nspname, relname) ORDER BY nspname <> 'public', class.oid),
		bool_or(relpersistence = 'u') IS TRUE
	FROM pg_catalog.pg_class class JOIN pg_catalog.pg_namespace namespace ON namespace.oid = relnamespace
	WHERE relname = 'meridian_fence' AND relkind IN ('r', 'p') AND relpersistence <> 't'
