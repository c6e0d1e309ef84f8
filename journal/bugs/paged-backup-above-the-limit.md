# A paged backup above the namespace limit

Each page of a backup is from its own directory. With 65,536 namespaces and four loops that deleted an early name and created a late one, the first backup had 65,538, and `init` rejected it.

A restore now ignores the limit, and creations are rejected until the count is below it. Repeating the read until no page differs would never end in a busy cluster, and nothing tells which name to drop.

Test: `TestRestoreKeepsNamespacesAboveTheLimit`.
