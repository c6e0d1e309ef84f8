# Sessions attach to a namespace, and request IDs only rise

**Problem.** The starting design attached a session to a *group*. A renewal reply then has to say which namespaces it
covers, a move has to split a session between two groups and merge it into one that may already exist there, and the
client has to track groups and ownership versions. The model's `RENEWAL_SCOPE` counterexample (a client that misses a
move keeps renewing at the old owner) shows how easily that goes wrong.

**Choice.** A session has one attachment per *namespace*, and a namespace is one self-contained table. A renewal is routed
like any other request, so it cannot cover a frozen or moved namespace. A move ships a table; a takeover drops one.
Imported sessions keep their incarnation, which is drawn from the token sequence and so is unique across owners.

**Price** (reasoned, not compared by measurement). Renewal work grows with sessions × namespaces in use, at one hash lookup
and 17 bytes or so each. Clients drop idle attachments to keep that small. A forced release ends all of that session's
grants in the namespace.

## Exactly once

| Option | State per session | Catch |
|---|---|---|
| Cache each response until the client acknowledges it | a window of responses | a write per command; grows with pipelining; goes into snapshots |
| Sliding bitmap of seen IDs | a few words | does not return the first answer; a long wait pins the window |
| Every transmission has a higher ID; older ones are refused | one integer | a reordered request costs a retry |

The last works because each operation can be evaluated again: an acquisition is recognized by its acquire ID in the lock
or queue, a release names its token, and a failed try changed nothing. A cancel or release also fences every earlier
copy of the acquire. Reordering happens only when the path changes.

A delayed *first* request can still create a fresh attachment after the old one expired. It gets a new incarnation that
nobody renews, so it costs one TTL of time and no safety. The server-assigned incarnation looked redundant at first,
since clients choose random IDs, until this case: an attaching request is granted by the old owner, a second attaching
request is answered by the new owner after a takeover, and the replies arrive in reverse order. Without the incarnation
the client would hold the first grant under the second deadline.

## Dead sessions under repeated elections

A new leader must give every session a full TTL, so elections more frequent than the TTL keep a dead holder forever.
Checkpointing remaining TTLs is unsafe without logging the renewal that follows a checkpoint. Instead the log counts
consecutive terms shorter than the longest TTL. From the fourth, renewals are logged, every replica tracks expiry times,
and a new leader keeps them. A stable group logs none.
