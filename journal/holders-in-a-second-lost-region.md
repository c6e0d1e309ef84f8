# Holders in a second lost region

**Problem.** If the owner of a `fast` namespace and another region are lost together, the locks that were held in that other region had no holder for 17 s. The goal for every election is 5.5 s.

The takeover takes 4.8 s. The activated session then got a full TTL of 10 s, which is 12.2 s with drift.

## The bound

A remote holder must keep its lock through a takeover, so its deadline outlasts the owner's lease by the overrun of 6.5 s. The new owner cannot tell a holder that is cut off alone from one that is cut off
*with* the old owner, and renewed until that lease ends. So it must wait for 3.5 s + 6.5 s, plus drift: 12.2 s after the cut.
A smaller overrun does not reach the goal. A holder in a healthy region gets no renewal for about 5 s, so a validity that covers the takeover needs a wait of at least 6.1 s.

That bound holds while only the owner extends deadlines. It is no proof for every design.

| Option | Time | Outcome |
|---|---|---|
| A full TTL from the activation | 17 s | The previous rule |
| The residual validity from the activation | 13.5 s | Chosen. The directory already has that bound, and an empty table waits for it |
| The gateways of each region pass the owner's validity on in parts, each within their own region's `fast` lease | About 5 s, by calculation | Not built. The expiry of that lease would end the region's sessions. But a session could then not use another region's gateway, remote clients would renew as often as local ones, and 3.5 s without a leader would end all remote locks of a region |

## The rule

The leader counts an activated holder as renewed (TTL - residual validity) ago. Sessions without a lock keep a full TTL, because nobody waits for them.
The age omits the drift, which costs 0.8 s. A later leader gives a full TTL from the activation, because
[followers that did the same gave two holders](bugs/activation-lowered-recorded-renewals.md).

`spec/secondary.pml` has the guard `ACTIVATION_RESIDUAL`. The scenario `loss-of-owner-and-holder` takes too long without the rule, and has two holders without the guard.
Two unit tests renewed a holder 9 s after the activation, when no deadline can be left. They now do so at the end of the residual validity.

## Real processes

One run of `fast-takeover-two-regions --scale 0.1 --load-flag=--scale=0.02` on four busy cores had no violation. The owner's elections had leaders after 5.6 s, and the second region's after 14.2 s.
The difference is 8.6 s, and was 12.0 s. The 13.5 s above adds it to the takeover's time on a quiet machine.
