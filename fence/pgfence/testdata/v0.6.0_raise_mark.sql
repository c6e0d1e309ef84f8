INSERT INTO %s AS mark (lock_name, token) VALUES ($1, $2) ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)
	RETURNING token, xmin::text::bigint <> mod(txid_current(), 4294967296)
