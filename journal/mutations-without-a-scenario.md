# Six mutations are detected by unit tests

`AWAIT_EVERY_NODE`, `UNKNOWN_MACHINE`, `REPLACED_STORE`, `TABLE_ID`, `IMPORT_FULL_TTL` and `catch-up-from-marker` each survived 100 seeds of their recorded scenario.
Each guard still has its effect. Why the scenarios no longer depend on them was not investigated.

| Option | Result |
|---|---|
| Record a unit test of each guard | Chosen. The first three had one, and the other three got one. Each fails without its guard. |
| Search for other seeds, or write new scenarios | Not tried. |

The cost: a unit test shows that the guard acts, but not that a cluster violates a guarantee without it. The scenarios are unchanged and still run.
