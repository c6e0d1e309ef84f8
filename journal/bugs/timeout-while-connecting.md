# `--timeout` exited with 69 while connecting

An independent model-run test of the supervisor paused the gateway, and `lock --timeout 1s` exited with 69 instead of 124. `Connect` reports every
failure as `ErrUnavailable`, and the command line looked at its own deadline only with `--wait-for-availability`. Every command now does.

Cost: none. A refused connection still exits with 69 at once.

Test: `TestTimeoutWhileConnectingHasTheTimeoutExitCode`.
