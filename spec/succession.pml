/*
 * A new era of a regional group registers beside an old one that still runs on a clone's original. See machines.md.
 *
 * The group's acceptors alone renew the lease of another owner. Other regions alone renew the group's own.
 * Era 0 is the old one. Each era applies the directory at any time, or never. Timers count down.
 */

#define HISTORY_PROMISE   1
#define SUCCESSION_UNUSED 2
#define SUCCESSION_TERMS  3

#ifndef OMIT
#define OMIT 0
#endif
#define DURATION 2
#define MAX_EPOCH 4
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

/* The directory. The other owner's lease has epoch, and may still have the previous terms. */
bit registered, is_revoked, has_previous_terms, owns_namespace = 1, is_own_lease_revoked, is_taken_over;
byte epoch = 1;
/* Each era's view of it. */
bit view_registered[2], view_revoked[2], view_previous_terms[2], view_owns[2];
byte view_epoch[2];
/* The other owner, and the time left of each promise and lease. */
byte owner_epoch = 1, owner_left, promise_left[2], own_left[2], own_promise_left;
bit has_renewed_epoch;

#define IS_REGISTERED(era) (view_epoch[era] != 0 && view_registered[era] == (era))

inline act_as(era) {
  if
  :: d_step {
       view_registered[era] = registered; view_epoch[era] = epoch; view_revoked[era] = is_revoked;
       view_previous_terms[era] = has_previous_terms; view_owns[era] = owns_namespace
     }
  /* It acknowledges the other owner. */
  :: d_step {
       IS_REGISTERED(era) && view_epoch[era] == owner_epoch && !view_revoked[era] ->
       owner_left = DURATION; promise_left[era] = DURATION; has_renewed_epoch = (owner_epoch == epoch); assert(!is_taken_over)
     }
  /* It confirms that lease's expiry. It cannot do so for the acceptors of the previous terms. */
  :: d_step {
       GUARD(HISTORY_PROMISE, IS_REGISTERED(era)) && view_epoch[era] == epoch && view_revoked[era] &&
         !view_previous_terms[era] && promise_left[era] == 0 ->
       is_taken_over = true; assert(owner_left == 0)
     }
  /* It renews its own lease, and serves the namespace. */
  :: d_step {
       IS_REGISTERED(era) && view_owns[era] && !is_own_lease_revoked ->
       own_left[era] = DURATION; own_promise_left = DURATION; assert(own_left[1 - era] == 0)
     }
  fi
}

active proctype system() {
  d_step { view_epoch[0] = 1; view_owns[0] = 1 }
  do
  :: act_as(0)
  :: act_as(1)
  :: owner_epoch = epoch
  :: is_revoked = true
  :: d_step { has_previous_terms && has_renewed_epoch -> has_previous_terms = false }
  /* The takeover of the group's namespace. */
  :: is_own_lease_revoked = true
  :: d_step { is_own_lease_revoked && own_promise_left == 0 -> owns_namespace = false }
  /* The other era registers, and its replicas are new acceptors. */
  :: d_step {
       GUARD(SUCCESSION_UNUSED, !owns_namespace) && !has_previous_terms && !is_revoked && epoch < MAX_EPOCH ->
       registered = 1 - registered;
       if
       :: OMIT != SUCCESSION_TERMS -> epoch++; has_previous_terms = true; has_renewed_epoch = false
       :: else
       fi
     }
  :: d_step {
       COUNT_DOWN(owner_left); COUNT_DOWN(own_promise_left);
       COUNT_DOWN(promise_left[0]); COUNT_DOWN(promise_left[1]); COUNT_DOWN(own_left[0]); COUNT_DOWN(own_left[1])
     }
  od
}
