# The Python fence accepted a stale token under a name of type `bytes`

An independent model-run test of the clients passed `check_token` a lock name from a message header, without decoding it. PostgreSQL converted the `bytea` to hexadecimal text,
which is another row of `meridian_fence`, so a stale write committed.

The fence now rejects a name that is not a `str`. The Go and Java fences take only strings.

Test: `test_lock_name_of_type_bytes_is_rejected`.
