# Nested `meridian lock` commands lost Ctrl-C, and stopped in a pipeline

An independent model-run test of the command line pressed Ctrl-C in `meridian lock A -- meridian lock B -- step`, and the calling script ran its next step.
The inner supervisor relayed SIGINT to its own group. The outer one dropped it, because the foreground group was the inner command's and not its own command's.
A supervisor now also relays if it has passed the foreground on.

Reading the same code showed a second bug. In a pipeline, the inner command's first read of the terminal stopped the whole job: the inner supervisor answered SIGTTIN
with SIGTSTP, which the outer one took for Ctrl-Z. It now stops with SIGTTIN, so the outer one passes the foreground on.

Cost: SIGINT to the command's whole group counts as Ctrl-C also while another group has taken the foreground from it. Deadlines are unaffected.

Tests: the nested cases of `TestInterruptAffectsCallingScriptAsWithoutSupervisor`, and `TestNestedCommandInPipelineGetsTerminal`.
