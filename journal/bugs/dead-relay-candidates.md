# A cut link while the best relays are down

**Found by** an independent model-run test that recorded and checked clients' histories.

**Symptom.** With the first machine of each region down, one cut link failed requests for up to 7 s.

**Cause.** The first three rounds of a search probed only each region's first candidate. Each direction searches separately, so the total exceeded the gateway's timeout of 3 s.

**Fix.** Those rounds probe two candidates in each region. In nine cuts on real processes the longest gap was 2.7 s, and no request failed. So the margin is small.

**Cost.** Twice as many probes for 1.2 s.

**Test.** The simulator's scenario `requests-across-cut-link`.
