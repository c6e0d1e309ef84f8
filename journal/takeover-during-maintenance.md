# Takeovers during maintenance

## Problem

An `any-peer` takeover needs a confirmation from every other region. In 0.6.0, ordinary maintenance withheld one:

| Meanwhile, in another region | Takeover | Cause |
|---|---|---|
| A rolling restart | After 57 to 74 s | A restarted acceptor assumes a fresh promise of 18.3 s |
| The region is drained and stopped | Never | It is still in the terms |
| A witness has a new disk | After an attestation | Its predecessor may still acknowledge |
| A group was rebuilt, or an acceptor removed, up to 18 s earlier | After an attestation | The previous terms still name the old acceptors |

A region that was cut for 17 s in every 20 was never taken over either, because it returned between the end of its lease and the end of the promises.

## A restarted acceptor

| Option | Outcome |
|---|---|
| Keep the promises in the marker | Not built. It is the simplest, but a reboot and a recreated pod have no marker, and those are how most rolling restarts happen |
| Ask the region's other acceptors | **Unsafe alone.** P acknowledges, restarts and inherits nothing. Q then acknowledges the same request, restarts, and inherits nothing. The owner has a majority that nobody remembers |
| Record each promise at a majority before acknowledging | Not built. It adds a round trip and n² messages to every renewal, and the recording majority can lose members in the same way |
| Log "this lease is silent" in the group, and time that entry | Not built. Each delay spike would cost two commits, and a stalled disk would then block renewals |
| Ask the others, and let the owner discard the combinations that an answer has missed | Chosen. It is the crash vector of diskless recovery protocols, reduced to one age in each acknowledgement |

Wrong guess: that a remainder must be stretched by the drift at each hop. Five restarts would then have turned 18.3 s into 27 s. A promise is long enough on the fastest
clock, so it can pass through any sequence of clocks unchanged.

Peers answer only for a lease that has missed a renewal. Otherwise a replica in a crash loop would keep invalidating its region's acknowledgements of healthy leases.
The cost is that the inherited bound can be 1.5 s late. An owner of 0.6.0 would ignore the restriction, so the rule applies only between groups that have a fast lease, which shows that they are upgraded.

Reading the code for this found a narrow bug: a superseded process that recovered again stayed "caught up", and could acknowledge from a directory older than one whose revocation the other process had confirmed. It now catches up again.

## Previous terms are retired by a renewal

Waiting for the old promises to expire is unnecessary while the owner runs: one renewal under the new terms outlasts them all. A change of terms now takes about a second instead of 18 s,
which makes the next two rules practical. Two first versions were unsafe:

- Taking the renewal from the acceptors' reports. Those need not form a quorum that inheritance preserves. The owner reports it instead.
- Counting a renewal from its sending. A deposed leader can send one long after its read, under the old epoch. It now counts from before the read, which shortens each lease by one local round trip.

## A drained region

A stopped region looks exactly like one that is cut off together with the owner. So no rule lets a drained region both be an owner's only peer and be stopped without notice.

| Option | Outcome |
|---|---|
| It leaves the terms once it is drained and silent | Not built. It stays a peer while it runs, but a loss in the 4 s after its stop blocks the takeover until it returns |
| It leaves the terms once it owns nothing | Chosen. `region drain` returns when that is complete, about a second later than before. An owner that is cut off with only the drained region is taken over |

With three regions the drained one stays, since each of the other two would stop at the loss of the other. While it is stopped, no takeover could serve anyway.

## A witness with a new disk

Trusting the hardware ID was rejected: a rebuilt machine that is given its predecessor's ID would then give two holders. But a superseded voter applies no more entries, so new epochs exclude it, with no assumption.
One new epoch is not enough. The model found that a rollback of the voters, which no group notices, lets the predecessor know one epoch more than the log.

## A witness that reboots during a split

It cannot catch up, so it may have forgotten a confirmation, and used to acknowledge nothing. It now sends acknowledgements that the owner counts only while the same machine's previous promise runs.
The model showed that the machine matters: a witness that was attested as stopped could otherwise continue its successor's promise. Such an acknowledgement must also not count as an unbroken promise at the witness,
which cannot know whether the owner has counted it. Only the owner's leader knows the previous promise, so its replacement ends the chain.

The same rule would let rebooted replicas renew while a machine is down in every other region. It was not extended to them. A replica's successor on another machine confirms after one promise, because
the read before each acknowledgement excludes the first machine. Without that read, every moved replica would have to wait for new epochs, so a pod that moved while a region was lost would block the takeover. Inheritance would fail too.

## A lease that keeps lapsing

| Option | Outcome |
|---|---|
| A planned move while the region is reachable | Not built. Its locks are lost already, and the next cut could freeze the move |
| A revocation that cannot be reinstated | Not built. One that commits late would stop a healthy owner until a global majority acts |
| Each acceptor refuses after its own second gap | Not built. One bad link would look like a lapse |
| The global leader suspends renewals for the rest of the promise | Chosen. It needs no log entry, refusing is always safe, and it ends by itself |

A new global leader starts counting again, which costs one more lapse. Cuts that are shorter than the lease move nothing.

## Real processes

The dev cluster had five regions, the default timing and three cores, which the load kept over 90% busy. Each row is one run, with a checked history and no violation.

| Fault | Time without a grant in the lost region's namespaces, from the others | 0.6.0 |
|---|---|---|
| A region is killed, and another's replicas restart 5 s apart | 19.2 to 19.3 s | 60 s |
| One region is drained (2.7 s) and killed, and another is killed at once | 19.0 to 19.1 s | Never |
| A region is cut for 17 s in every 20 | 39 s, until the takeover in the second cut | 70 of 80 s |
| 2 s spikes and 3% loss on every link of a region, with a leader's crash | No takeover and no lost lock | The same |
| Crossed one-way cuts, two runs | 24 and 26 s | 26 s |

The last row is no late takeover. For about 5 s after the cuts, the owner still renewed its lease and answered two regions, presumably over connections that had not yet timed out. The takeover came about 21 s after
its last renewal, which includes 2.5 s of unanswered requests. With cuts that are complete at once, the scenario `crossed-one-way-cuts` meets the bound.

## What remains

**A rebuilt group, until the owner has renewed once more.** No rule can take over here. Compare two runs. In the first, group C is wiped and initialized again, and A is then lost.
In the second, A and the old C are cut off together, and C is initialized again on the other side. Every node on that side has the same disk and receives the same messages, and in the second run A serves, as
the policy promises. So a takeover in the first gives two holders in the second, which the scenario `rebuilt-peer` shows. Only hardware IDs could differ, and a replaced store deliberately proves nothing by its ID.
The window after the rebuild has shrunk from 18 s to about one. A removed voter that was an acceptor has the same second, during which `member remove` has not returned.

**A late attestation of restored replicas** is [a trade-off](bugs/late-stop-of-a-restored-replica.md) against a false attestation, and was left as it is.

**A group with stalled disks.** A confirmation must outlive the process that sent it. Without a write, a group that confirms and is then killed has the same disks as one that never heard of the revocation,
and that one must keep renewing a peer behind a split. So no rule that uses only disks and process memory is safe. The marker could hold the confirmation, if every recovery rule passed it on as it does incarnations,
and the global leader checked that a majority held it at one instant. That was not built: a stalled group is itself taken over as a lost region, and two lost regions block `any-peer` anyway.

## Found by an independent check

| Bug | Cause | Fix |
|---|---|---|
| Two holders | A superseded witness [acknowledged from a prefix of the log](bugs/returning-witness-acknowledged-a-confirmed-epoch.md) | It catches up again |
| A second drain blocked every takeover, without a warning | Where only one more region could leave the terms, the first by name did. That brought back a region that was drained earlier, and stopped | Regions that have left stay out. Recording the order of drains would need a new field, and the terms already show it |
| Raising the fast duration revoked a healthy lease | The lapse was the promise's end less the *new* terms' allowance for drift, which can exceed the whole earlier promise | It uses the shorter of both terms |
