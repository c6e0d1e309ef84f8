# Fencing in Redis and Valkey

## Problem

The manual offered only a Go comparison for other stores. The obvious Lua version compares with `tonumber`, and accepted 198 of 200 stale
writes: tokens are about 1.8e18 and a few apart, where doubles are 256 apart.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Comparison | Decimal strings, by length and then by characters | Zero-padding works too, but the stored mark would differ from the token that an operator searches for |
| Atomicity | The check is a block in front of the caller's script, and removes its own keys and arguments | In `MULTI`, a failed check does not stop the later commands. `WATCH` needs a connection of its own and more round trips |
| The mark's key | `meridian:fence:LOCK`, so a hash tag in the lock's name selects the slot | With a key or a tag as a parameter, two holders can use different marks. With `{LOCK}` as the tag, existing data would need new keys |
| Eviction | If a mark is missing, the script reads `maxmemory-policy`, and fails unless marks are exempt | A warning in the manual leaves a stale write possible. Reading it in every call is unnecessary, because a present mark was not evicted |
| Libraries | go-redis in a package of its own. The other languages take a function or any object with `eval` | One adapter for each library would add dependencies to the clients |

The script also validates the values, so each language only checks types and converts the error.

## Limits

A failover or a crash can lose a mark. `WAIT` was not built in: it does not keep an outdated replica from being promoted, and it needs the
script's connection, which the libraries' pools hide.
