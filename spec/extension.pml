/*
 * A voter that has rebooted, and cannot catch up, extends the promise of its previous process. See takeover.md.
 *
 * The voter has two machines, and alone renews the lease. A reboot returns to an old disk. Timers count down.
 */

#define EXTEND_UNBROKEN   1
#define EXTEND_MACHINE    2
#define EXTEND_INTERRUPTS 3

#ifndef OMIT
#define OMIT 0
#endif
#ifndef DURATION
#define DURATION 2
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

bit latest, acknowledging_machine;
bool is_revoked, is_confirmed, is_caught_up[2], has_applied_revocation[2], is_foreign[2];
byte owner_left, promise_left[2], unbroken_left[2], stopped_left[2];

inline reboot(m) { is_caught_up[m] = false; has_applied_revocation[m] = false; promise_left[m] = DURATION; unbroken_left[m] = 0 }

inline count_promise(m) { owner_left = DURATION; acknowledging_machine = m; assert(!is_confirmed) }

inline act_as(m) {
  if
  :: d_step { stopped_left[m] == 0 -> reboot(m) }
  :: d_step { stopped_left[m] == 0 && latest != m -> latest = m; is_foreign[m] = true }
  :: d_step { latest == m -> is_caught_up[m] = true; has_applied_revocation[m] = is_revoked }
  :: d_step {
       is_caught_up[m] && (!has_applied_revocation[m] || unbroken_left[m] > 0) ->
       promise_left[m] = DURATION; unbroken_left[m] = DURATION; count_promise(m)
     }
  :: d_step {
       stopped_left[m] == 0 && !is_caught_up[m] && !is_foreign[m] ->
       promise_left[m] = DURATION; unbroken_left[m] = (OMIT == EXTEND_INTERRUPTS -> DURATION : 0);
       if
       :: GUARD(EXTEND_UNBROKEN, owner_left > 0) && GUARD(EXTEND_MACHINE, acknowledging_machine == m) -> count_promise(m)
       :: else
       fi
     }
  :: d_step { has_applied_revocation[m] && promise_left[m] == 0 && !is_foreign[m] -> is_confirmed = true; assert(owner_left == 0) }
  /* The operator stops the other machine for longer than a promise can be extended, and attests that. */
  :: d_step { latest == m && is_foreign[m] -> is_foreign[m] = false; promise_left[m] = DURATION; reboot(1 - m); stopped_left[1 - m] = DURATION }
  fi
}

active proctype system() {
  is_foreign[1] = true;
  do
  :: act_as(0)
  :: act_as(1)
  :: is_revoked = true
  :: d_step {
       COUNT_DOWN(owner_left); COUNT_DOWN(promise_left[0]); COUNT_DOWN(promise_left[1]);
       COUNT_DOWN(unbroken_left[0]); COUNT_DOWN(unbroken_left[1]); COUNT_DOWN(stopped_left[0]); COUNT_DOWN(stopped_left[1])
     }
  od
}
