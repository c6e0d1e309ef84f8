# A dominant identity starved its own clients in other regions

**Found by** an independent model-run test of the changes to flow control. No release had dominant identities.

**How it showed.** In the simulator, one identity overloaded its owner from 600 local connections, beside another identity's writes. Its clients in another region offered a twelfth of the capacity. 55% of their writes were answered, and some were rejected.
Without the other identity's writes, 98% were answered.

**Cause.** Only local writes that did not wait added to the remote credit, and all writes of a dominant identity wait. Each remote gateway was then one flow among hundreds of local connections. The credit was also spent on local runs.

**Fix.** Local writes that leave the queue add to the credit too, and only remote runs spend it. 99% are now answered.

**Tests.** `TestRemoteWritesKeepTheirShareBesideManyBulkConnectionsOfTheirIdentity`, and the scenario `remote-share-of-dominant-identity`.

**Cost.** While local and remote writes both wait, an entry visits the queue's flows once more, and is up to an eighth longer.
