# A takeover restarted prefix watches

In an independent model-run test of recorded requests, a prefix watch delivered `restart` after every takeover of 19 s, instead of the differences. Its gateway had run throughout.

**Cause.** A gateway drops the mirror of a prefix 10 s after its last poll. But in an outage, followers wait for `EVENT_AVAILABLE` and do not poll.

**Fix.** While any connection awaits that event, the namespace's followers count as polling. So an abandoned prefix also stays until 10 s after the outage.

`TestFollowerGetsOnlyTheDifferenceAfterALongOutage` fails without the fix.
