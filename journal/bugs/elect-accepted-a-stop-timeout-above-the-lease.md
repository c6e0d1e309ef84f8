# `meridian elect` won each term and gave it up, if its stop timeout exceeded the lease

- **Found by** an independent model-run test of the clients' fixes.
- **Symptom.** With `--stop-timeout 3s` in a `fast` namespace, the command won, printed its term, and exited with 76 within 1.2 s, in 7 of 7 runs without a fault.
- **Cause.** The flag was compared with the TTL, but a local grant there is valid for 3.5 s. A reader that needs 3 s cannot be covered, so only a rejection is right.
- **Fix.** With a timeout above the default, the command first measures a validity with the code of the Kubernetes adapter. It exits with a usage error before it campaigns.
- **Cost.** Such a command starts with one more acquisition, or up to three. A later change of the policy still ends its term with 76.
- **Test.** `TestElectRejectsAStopTimeoutThatDoesNotFit`.
