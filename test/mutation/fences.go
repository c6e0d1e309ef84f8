package main

// Without these, a stale holder's write would commit in PostgreSQL.
func init() {
	unitTestMutations = append(unitTestMutations, []mutation{
		{"fence-aborts-enclosing", "../fence/pgfence/transaction.go", "ROLLBACK AND CHAIN; ", ""},
		{"fence-own-transaction", "../fence/pgfence/transaction.go", ", BeginQuery: beginOwnTransaction", ""},
		{"fence-converted-name", "../fence/pgfence/encoding.go", "{unicodeEncoding, clientEncoding}", "{clientEncoding}"},
		{"fence-misread-name", "../fence/pgfence/encoding.go", "{unicodeEncoding, clientEncoding}", "{unicodeEncoding}"},
		{"fence-logged-merge", "../fence/pgfence/table.go", "ORDER BY is_unlogged, ", "ORDER BY "},
		{"fence-oldest-table", "../fence/pgfence/table.go", "oid = primary_table OR ", "oid <> primary_table AND "},
		{"fence-nonempty-table", "../fence/pgfence/table.go", " OR pg_catalog.pg_relation_size(oid) > 0", ""},
		{"fence-usable-table", "../fence/pgfence/table.go", "has_schema_privilege(relnamespace, 'USAGE')", "false"},
	}...)
}
