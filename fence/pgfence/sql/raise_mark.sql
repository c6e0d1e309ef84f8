INSERT INTO meridian.meridian_fence AS mark (lock_name, token) VALUES ($1, $2)
ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)
RETURNING token, xmin::text::bigint <> mod(txid_current(), 4294967296),
	(SELECT relpersistence = 'u' FROM pg_catalog.pg_class WHERE oid = 'meridian.meridian_fence'::regclass::oid)
