# Clients searched for a lowered maximum TTL at each acquisition

**Found by** an independent model-run test of the client libraries, on processes.

**Shown.** After the maximum fell from 5 min to 15 s, every acquisition from another region took 14 round trips, and timed out.

**Cause.** The rejection did not name the maximum, so clients tried four fifths of their TTL repeatedly.

**Fix.** The rejection has `max_ttl_ms`, which all four libraries use. They do not remember it, so a raised maximum takes effect at once, and a new namespace session costs two round trips.

**Tests.** The scenario `acquisition-after-lower-ttl`, and a vector in `error_reasons.yaml`.
