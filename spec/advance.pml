/*
 * A lease whose previous terms cannot be retired still advances to later ones. See takeover.md.
 *
 * Each of four acceptors stands for a set. Terms are any subset of them, as a bit mask, with any quorum.
 * The owner may renew under every epoch. A lease and a promise last until the next tick.
 */

#define ADVANCE_CHANGED_SETS 1
#define ADVANCE_QUORUM       2

#ifndef OMIT
#define OMIT 0
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 2
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))

byte sets[4], quorum[4], acknowledged[4], applied_epoch[4];
byte epoch;
bool has_previous_terms;

#define AT_HEAD(a) ((applied_epoch[a] == epoch) << a)
#define CURRENT (AT_HEAD(0) | AT_HEAD(1) | AT_HEAD(2) | AT_HEAD(3))
#define EARLIER(e) (e < epoch -> acknowledged[e] : 0)
#define PREVIOUS_EXPIRED (CURRENT & ~(EARLIER(0) | EARLIER(1) | EARLIER(2)))
#define EXPIRED (PREVIOUS_EXPIRED & ~acknowledged[epoch])
#define INTERSECTS(mask, e) (COUNT(sets[e] & ~(mask)) < quorum[e])
#define IS_HELD(e) (e <= epoch && COUNT(acknowledged[e]) >= quorum[e])

inline open_epoch() {
  epoch++; has_previous_terms = true;
  if
  :: sets[epoch] = 7
  :: sets[epoch] = 14
  :: sets[epoch] = 11
  :: sets[epoch] = 12
  :: sets[epoch] = 15
  fi;
  if
  :: quorum[epoch] = 1
  :: quorum[epoch] = 2
  fi
}

#define ACCEPTOR_ACTIONS(a) \
  :: d_step { applied_epoch[a] < epoch -> applied_epoch[a] = epoch } \
  :: d_step { sets[applied_epoch[a]] >> a & 1 -> acknowledged[applied_epoch[a]] = acknowledged[applied_epoch[a]] | 1 << a }

active proctype system() {
  sets[0] = 7;
  if
  :: quorum[0] = 1
  :: quorum[0] = 2
  fi;
  do
  ACCEPTOR_ACTIONS(0) ACCEPTOR_ACTIONS(1) ACCEPTOR_ACTIONS(2) ACCEPTOR_ACTIONS(3)
  :: d_step { acknowledged[0] = 0; acknowledged[1] = 0; acknowledged[2] = 0; acknowledged[3] = 0 }
  :: atomic { !has_previous_terms && epoch < MAX_EPOCH -> open_epoch() }
  :: d_step { has_previous_terms && INTERSECTS(PREVIOUS_EXPIRED, epoch - 1) -> has_previous_terms = false }
  :: atomic {
       has_previous_terms && epoch < MAX_EPOCH &&
         GUARD(ADVANCE_CHANGED_SETS, (sets[epoch - 1] & ~sets[epoch] & ~PREVIOUS_EXPIRED) == 0) &&
         GUARD(ADVANCE_QUORUM, quorum[epoch] <= quorum[epoch - 1]) ->
       open_epoch()
     }
  /* These acceptors could confirm a revocation at this instant. */
  :: d_step {
       INTERSECTS(EXPIRED, epoch) && (!has_previous_terms || INTERSECTS(EXPIRED, epoch - 1)) ->
       assert(!IS_HELD(0) && !IS_HELD(1) && !IS_HELD(2) && !IS_HELD(3))
     }
  od
}
