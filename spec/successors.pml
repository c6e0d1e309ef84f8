/*
 * Two processes under one acceptor's name, which alone renews a lease and confirms its expiry. See duplicates.md.
 *
 * Timers count down. Only the latest process applies the log.
 */

#define ACK_AFTER_READ        1
#define ACTIVATION_PROMISE    2
#define ACTIVATION_INTERRUPTS 3
#define VOTER_PREDECESSOR     4
#define ATTESTATION_PROMISE   5

#ifndef OMIT
#define OMIT 0
#endif
#ifndef IS_VOTER
#define IS_VOTER 0
#endif
#define DURATION 2
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

bit latest;
bool is_revoked, is_confirmed, is_caught_up[2], has_applied_revocation[2], is_foreign[2];
byte owner_left, promise_left[2], extension_left[2];

inline act_as(p) {
  if
  :: d_step {
       latest != p -> latest = p; is_foreign[p] = IS_VOTER;
       promise_left[p] = (IS_VOTER || OMIT == ACTIVATION_PROMISE -> promise_left[p] : DURATION);
       extension_left[p] = (IS_VOTER || OMIT == ACTIVATION_INTERRUPTS -> extension_left[p] : 0)
     }
  :: d_step { latest == p -> is_caught_up[p] = true; has_applied_revocation[p] = is_revoked }
  :: d_step {
       is_caught_up[p] && (IS_VOTER || GUARD(ACK_AFTER_READ, latest == p && has_applied_revocation[p] == is_revoked)) &&
         (!has_applied_revocation[p] || extension_left[p] > 0) ->
       owner_left = DURATION; promise_left[p] = DURATION; extension_left[p] = DURATION; assert(!is_confirmed)
     }
  :: d_step {
       has_applied_revocation[p] && promise_left[p] == 0 && GUARD(VOTER_PREDECESSOR, !is_foreign[p]) ->
       is_confirmed = true; assert(owner_left == 0)
     }
  /* The operator stops the other process, and attests that. It may start again. */
  :: d_step {
       latest == p && is_foreign[p] -> is_foreign[p] = false;
       is_caught_up[1 - p] = false; has_applied_revocation[1 - p] = false; extension_left[1 - p] = 0;
       promise_left[p] = (OMIT == ATTESTATION_PROMISE -> promise_left[p] : DURATION)
     }
  fi
}

active proctype system() {
  do
  :: act_as(0)
  :: act_as(1)
  :: is_revoked = true
  :: d_step {
       COUNT_DOWN(owner_left); COUNT_DOWN(promise_left[0]); COUNT_DOWN(promise_left[1]);
       COUNT_DOWN(extension_left[0]); COUNT_DOWN(extension_left[1])
     }
  od
}
