/*
 * A voter with a foreign store confirms again once the lease has left every epoch that its predecessor can know. See takeover.md.
 *
 * Two processes of one voter supersede each other at any time, and that voter alone renews the lease.
 * Only the latest process applies the log. Timers count down.
 */

#define REOPEN_TWICE      1
#define REOPEN_RETIRED    2
#define REOPEN_ACTIVATION 3

#ifndef OMIT
#define OMIT 0
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#define DURATION 2
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

bit latest;
byte epoch, owner_epoch, owner_left;
bool has_previous_terms, is_renewed, is_revoked, is_confirmed;
/* shared_epoch is the epoch at the process's last recovery. */
byte applied_epoch[2], shared_epoch[2], promise_left[2];
bool has_started[2], has_applied_revocation[2], is_foreign[2];

inline apply_log(p) { applied_epoch[p] = epoch; has_applied_revocation[p] = is_revoked }

inline act_as(p) {
  if
  :: d_step {
       latest != p -> latest = p; is_foreign[p] = true; apply_log(p);
       shared_epoch[p] = (OMIT == REOPEN_ACTIVATION && has_started[p] -> shared_epoch[p] : epoch); has_started[p] = true
     }
  :: d_step { latest == p -> apply_log(p) }
  :: d_step {
       has_started[p] && applied_epoch[p] == owner_epoch && !has_applied_revocation[p] ->
       owner_left = DURATION; promise_left[p] = DURATION; is_renewed = owner_epoch == epoch; assert(!is_confirmed)
     }
  :: d_step {
       latest == p && is_foreign[p] && applied_epoch[p] == epoch &&
         epoch >= shared_epoch[p] + (OMIT == REOPEN_TWICE -> 1 : 2) && GUARD(REOPEN_RETIRED, !has_previous_terms) ->
       is_foreign[p] = false; promise_left[p] = DURATION
     }
  :: d_step { has_applied_revocation[p] && promise_left[p] == 0 && !is_foreign[p] -> is_confirmed = true; assert(owner_left == 0) }
  fi
}

active proctype system() {
  has_started[0] = true;
  do
  :: act_as(0)
  :: act_as(1)
  :: d_step { epoch < MAX_EPOCH && !is_revoked && !has_previous_terms -> epoch++; has_previous_terms = true; is_renewed = false }
  /* A rollback of the voters keeps the log's ID only if no group has applied a lost entry. */
  :: d_step { owner_epoch < epoch && !is_revoked && has_previous_terms -> epoch--; has_previous_terms = false }
  :: owner_epoch = epoch
  :: d_step { is_renewed -> has_previous_terms = false }
  :: is_revoked = true
  :: d_step { COUNT_DOWN(owner_left); COUNT_DOWN(promise_left[0]); COUNT_DOWN(promise_left[1]) }
  od
}
