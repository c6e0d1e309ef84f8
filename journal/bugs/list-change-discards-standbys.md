# A list change discarded the Go elector's standbys

In an independent model-run test of the Go client, eight instances added one election to their 80. Of the unchanged ones, 36 to 71 lost
their standby and were prepared again.

A new list has no assignment until the planner's next pass, and the client treated that as an empty one. It now applies nothing until it has an
assignment, as the Python and TypeScript clients did. There is no cost.

Test: the second vector of `test/conformance/vectors/list_changes.yaml`.
