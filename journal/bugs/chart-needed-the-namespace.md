# The chart failed for a role that could not get its namespace

An independent model-run test of the chart upgraded a release of 0.5.0 with a role that had rights only on the chart's own resources. Helm failed with any
non-empty `markerHostPath`, because the chart [read the namespace's Pod Security label](chart-default-and-marker-upgrade.md).

Only the default, `auto`, now reads it. That role must set `markerHostPath`, so the reproduction, which uses the default, is still rejected before any change. A template cannot
catch a forbidden `lookup`. A fixed default either fails in a `restricted` namespace, or loses locks when pods are recreated.

Cost: as in 0.5.0, the chart accepts an explicit path in a namespace that forbids it, and the API server then rejects the pods.

Test: `TestHelmExplicitMarkerPathNeedsNoAccessToTheNamespace`.
