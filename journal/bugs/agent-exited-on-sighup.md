# SIGHUP ended the host agent

An independent model-run test noted that the agent exits silently on SIGHUP, which reloads a server. So a signal to every `meridian` process of a machine stopped the renewals
of the agent's clients, and they lost their locks unless a service manager restarted it.

The agent now ignores the signal. It has no configuration file, and reads its certificate files again by itself.

Test: `TestAgent/Hangup`.
