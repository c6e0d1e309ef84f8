# One group's load expired the markers of the others

An independent model-run test restarted nodes with three groups of 0.7 GB after a stop of 12 s. Each node loaded its stores one after another, and a member reads the
clock when its own load starts. So the last marker had expired, and that group counted as rebooted. The loads' durations also added up against the holders' TTLs.

A node now loads all of its stores concurrently, and its gateway listens afterwards. `TestSlowLoadOfOneGroupExpiresNoOtherMarker` shows it.

**Cost.** The snapshot files of all groups are in memory at once during a start.
