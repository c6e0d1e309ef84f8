# Replacing the private vocabulary

A maintainer's review listed words that hid the safety arguments. Earlier entries of this journal keep them.

| Earlier word | Now |
|---|---|
| attachment (of a session) | namespace session |
| surrender | ownership release |
| adopt (a directory) | apply; the applied part is the group's view |
| silent, silence | unresponsive, inactivity |
| lapse | expiry of a promise; timeout of a lease that can still be resumed |
| start ID | boot ID |

One script renamed identifiers and prose. Its first version turned every "lapsed lease" into "expired lease", which merged two states: an expiry that the global
log has committed is final. The fingerprints of 548 directed runs were equal before and after, in a rehearsal on an earlier commit.

These stay:

- Names that programs or backups use: `attach`, `terms` and `LeaseTerms`, `lapse_count`, `surrendered_ms`, `lease_lapsed`, and the counters `refused_batches` and
  `transport_link_silences`. Renaming "terms" only in the code would have given that concept two names.
- "Adopt" for a Raft term, an orphan process or a socket, where it is the standard word.
- "Probe", which still has several uses. Each is a message that only tests whether its recipient answers.
