CREATE TABLE accounts (
	name text PRIMARY KEY,
	balance_cents bigint NOT NULL
);

-- A job is one of five batches of trades. slot is that of the permit that has settled the trade.
CREATE TABLE trades (
	id bigint PRIMARY KEY,
	job integer NOT NULL,
	amount_cents bigint NOT NULL,
	slot integer
);

INSERT INTO accounts VALUES ('buyer', 100000), ('seller', 0);
INSERT INTO trades SELECT id, id % 5, 100 * id FROM generate_series(1, 10) AS id;
