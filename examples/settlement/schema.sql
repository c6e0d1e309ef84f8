CREATE TABLE trades (
	id bigint PRIMARY KEY,
	amount_cents bigint NOT NULL
);

-- trade_id is deliberately not unique: only the fence prevents a second payment.
CREATE TABLE payments (
	trade_id bigint NOT NULL REFERENCES trades,
	amount_cents bigint NOT NULL,
	token bigint NOT NULL
);

INSERT INTO trades SELECT id, 100 * id FROM generate_series(1, 10000) AS id;
