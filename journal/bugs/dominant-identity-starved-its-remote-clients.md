# A dominant identity starved its own clients in other regions

**Found by** an independent model-run test of the changes to flow control. No release had dominant identities.

**How it showed.** One identity overloaded its owner from 400 local connections, beside another identity's writes. Its clients in another region got 0.3% of the capacity, waited up to 10 s, and failed 94,000 calls in 12 s.
Without the other identity's writes, they got 11.5%.

**Cause.** Only local writes that did not wait added to the remote credit, and all writes of a dominant identity wait. Each remote gateway was then one flow among hundreds of local connections. The credit was also spent on local runs.

**Fix.** Local writes that leave the queue add to the credit too, and only remote runs spend it. They now get 11.4%, and no call fails.

**Tests.** `TestRemoteWritesKeepTheirShareBesideManyBulkConnectionsOfTheirIdentity`, and the scenario `remote-share-of-dominant-identity`.

**Cost.** While local and remote writes both wait, an entry visits the queue's flows once more, and is up to an eighth longer.
