# A restart of the host agent ended its clients' electors

An independent model-run test of the clients restarted an agent whose clients also listed a gateway, with a certificate of their own identity. After the fallback, each poll or
acquisition named a namespace session of the agent's identity, and got `PERMISSION_DENIED`. That is permanent for an elector, so the elections had no leader.

All four clients now treat that rejection as the end of the namespace session, as they do a renewal's, and poll again. They recognize it by its message, which 0.5.0 has too.
The locks are still lost at such a switch, because no identity may renew another's session; a certificate with the agent's identity keeps them.

Tests: `TestElectorCampaignsAgainAfterAFallbackChangesItsIdentity` and `test/conformance/vectors/changed_identity.yaml`.
