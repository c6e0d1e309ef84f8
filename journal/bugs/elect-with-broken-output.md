# `meridian elect` kept its election when its output was blocked or closed

An independent model-run test of the supervisor filled the output pipe of `elect`, which then renewed without a worker and ignored SIGTERM. With a
closed pipe it died before it had resigned. It printed the term before it read signals, and the warning about an absent successor before it resigned.

It now resigns first, and catches SIGPIPE. Each write of `lock` and `elect` continues in the background after 0.1 s on a full pipe, or 5 s otherwise.

Cost: a line that a stalled reader has not taken by the exit is lost.

Tests: `TestElectResignsDespiteBrokenStderr` and `TestElectDoesNotWaitForBrokenOutput`.
