# A replaced store gives way, and an earlier log stops nobody

**Problem.** Four bugs prolonged a restore if a machine returned with its disk. They had one cause: the earlier initialization kept its authority after the restore had replaced it.

| The earlier initialization | Effect | Now |
|---|---|---|
| Chose the voters that had to be founders before its replica gave way | A destroyed voter never became one, so the group waited forever | Most of the configured nodes suffice too |
| Ended the server of a returned voter | The only replica of a group on that node never reported | The voter moves its store aside and rejoins, as a replica does |
| Ended the servers of restored voters that had no leader yet | They exited in a loop, and advised erasing the new stores | They ignore it, as replicas do, and `status` names the conflict |
| Survived in the founders' reports after its last store was erased | No store counted as a founder's, so they waited for an attestation | A founder forgets the report once every configured node answers without a log |

Voters and replicas now share the rule. Nothing is deleted: the store is renamed, and a replica keeps one whose log the directory names.

**Not built: an old voter that gives way to new stores without a leader.** After a mistaken `init` on most voters, it has the only directory. The messages are those of a restore, so a person decides.

**Not built: stopping only the voter, and keeping the other roles.** It would still need an operator, and a new state for a server.
