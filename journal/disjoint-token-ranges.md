# Disjoint token ranges

**Problem.** Each namespace took its range from the wall clock by itself, so two new namespaces issued equal tokens. The brief says that no two live grants share one.
A move also started a new range, so it had to wait for the clock. After a step back of the clocks it was rejected for up to 2 min, or got 2^24 tokens.

Two constraints had to stay. A restore that knows only the wall clock raises tokens, and a busy namespace serves for a month without a global majority.

## Options

| Option | Result |
|---|---|
| The namespace's number in the token's low 16 bits | No coordination, but 90,000 grants/s then take 5.9e9 tokens/s. That outruns the clock's 1e9, so a restore would lower tokens |
| The namespace's number in the high bits | Tokens are already about 2^60.6, and may not go down. That leaves two bits |
| A cursor that only an explicit step raises at a restore | Two restores from one backup need different steps, which is input from the operator |
| An owner extends its range by its own clock | A takeover must then bound that clock, so the order of tokens would depend on clock rates |
| **One cursor behind the wall clock** | Chosen. It needs no change to how a table issues tokens, because a table already skips to a higher floor |

The chosen design divides the clock's supply. Three rules keep that affordable:

- **A planned move keeps its range.** The frozen table carries its revision, so nothing needed a new one. Otherwise a drain and its failback would take two ranges per namespace.
  This also removes the wait of moves and creations for the clock, and its two known issues. The wait remains only for a log below format 5.
- **Shares follow use.** With equal shares alone, a month (4.8e11 tokens) for each of 65,536 namespaces takes a year of the clock, and six times that with the ranges that growth discards.
- **One entry takes at most half of the unassigned tokens,** so a takeover never finds none.

`TestBusyNamespaceAmongManyGetsAMonthOfTokens` computes when a namespace with 180,000 operations/s has a month of tokens, counted from a recovery:

| Namespaces | 5 | 25 | 100 | 4,096 | 65,536 |
|---|---|---|---|---|---|
| The owner asks after a sixteenth of its range | 2.2 h | 18 h | 74 h | not run | not run |
| It also asks after 2^24 tokens of a short range (chosen) | 1.0 h | 1.1 h | 1.5 h | 0.9 h | 3.0 h |

The first version of that test let ranges grow only once per hour, which made every namespace ask at once, and hid the first row.

**Cost.** The first ranges after a recovery have 2^32 tokens together, where each had that many. A namespace that was idle, and becomes busy only during an outage, has its equal share.
A recovering log assigns no range, because its lost entries may have given the same tokens to a namespace whose grants are still live.
A review found that the first version still gave one to a group that had kept its namespaces, and then registered a new history. That registration now waits for the recovery's end.

**A hazard that small ranges exposed.** A table kept an eighth of its range for the grants and releases that it cannot reject. A long queue needs more:
each waiter takes two tokens to queue, with its session, and up to four to leave. The excess would now be another namespace's tokens. A table therefore counts its records
(`TestQueuedWaitersGetNoTokenAboveTheRange`).

The model is `spec/tokens.pml`. The simulator and the history's checker compare tokens across namespaces.

## What no design can fix

**Claim.** Suppose that every disk and marker is lost, the backup predates the latest grant or is absent, and the operator supplies nothing.
Then no service can both restore and guarantee higher tokens, unless the wall clocks' error is bounded.

**Proof.** The first token after a restore is a function of the restore's inputs: the backup B, the configuration, the clocks' readings W, and random bits.
Consider a cluster that starts from B, and is restored from B again and again, each time with the clocks at the same W. Every restore has the same inputs.
If it is deterministic, the second one issues the same first token as the first, which is not higher. If it is random, the two first tokens are independent
and identically distributed, so the second is higher with a probability of at most one half. Waiting changes nothing, since both wait equally long. Refusing to serve fails the first restore, too.

Equal readings at two restores mean that the clocks were fast at the first, or are slow at the second. So this covers both `TestRestoreAfterFastClocksRaisesTokens` and a restore
with clocks that are too slow. Both runs have the same inputs as a restore with correct clocks, so no check can reject them.

**Why the bound is about 35 s.** Let a restore wait for time D before it grants, and let its first ranges span R of the clock. A second restore may start at once, with clocks set back by S.
Its first token is then D − S after the first restore's, whatever constant margin both add. So S can be at most D − R, which is 15 s. Later ranges follow the clock without the margin, which allows 35 s.
A larger margin only lengthens the period in which the smaller bound applies, and in which ranges cannot grow. The same inequality limits the first ranges of all namespaces together to R.

Anything that survives removes the assumption: a backup with the latest range, one group's disk, one replica's marker, or `init --token-floor`.
