# Callers that were adapted before the upgrade failed at gateways of 0.5.0

- **Found by** an independent model-run test of the clients, which followed the changelog's steps in order.
- **Symptom.** A `Release` with `sequence`, and a `create_namespace` with a ticket, got `INVALID_ARGUMENT` from gateways that were not yet upgraded.
- **Cause.** The changelog said to adapt callers first, but described only requests for 0.6.0. A gateway of 0.5.0 rejects unknown fields, and adds a random `creation_id` to each call, which invalidates the ticket.
- **Fix.** The two rows of the changelog now describe requests for both releases. The tester ran the one with `creation_id` on both.
- **Test.** None: only the document changed, and the rejection is the behavior of 0.5.0.
