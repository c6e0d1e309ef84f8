# Node status named an unreadable namespace

An independent model-run test of leads from reading the code got the name of a busy namespace, which it had no right to read, in `dominant_namespace`.
The filter covered only the list of namespaces. It now clears that field too, at no cost (`TestFilterAdminResponse`).
`largest_identity_name` and `identity_name` were left at first, because no right covered the names of identities. They now need `read` on `"*"`,
except for the caller's own (`TestStatusNamesOtherIdentitiesOnlyToAReaderOfEverything`).
