# The agent released a lock while the holder's child still worked

An independent model-run test of the known issues killed a holder behind a host agent. The lock passed on within 0.2 s, and the holder's
child wrote for 9 s more, all before the deadline that it had been given.

Every client bound its sessions to its process by default, and electors could not opt out. The agent sees only the exit of the socket's peer.
It cannot prove that no descendant is left: an orphan loses its parent link, and a descriptor that children must inherit is closed by most
process libraries. Neither was built.

Release on exit is now off by default in all four clients and their electors. A program that enables it declares that no other process works
under the session's locks, and its bindings carry `is_sole_worker`. The agent rejects any other binding, so a 0.5.0 client is safe behind a new
agent. A new client sends no binding by default, so it is safe behind a 0.5.0 agent. `meridian elect` without a command starts no process, and enables it.

Cost: a crashed holder's locks wait for the TTL until its program enables release on exit.

Tests: `AgentReleasesOnExit` of the conformance suite, for sessions and electors in each language, and `TestBindingWithoutDeclarationIsRejected`.
