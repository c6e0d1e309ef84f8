/*
 * Previous terms are retired as soon as the owner has renewed under the new ones. See takeover.md.
 *
 * The two terms have no acceptor in common, and each has one. Timers count down.
 */

#define RETIRE_RENEWED    1
#define RETIRE_DURATION   2
#define RENEWAL_FROM_READ 3

#ifndef OMIT
#define OMIT 0
#endif
#ifndef NEW_DURATION
#define NEW_DURATION 2
#endif
#define OLD_DURATION 2
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)
#define RAISE(timer, ticks) timer = (timer < ticks -> ticks : timer)

bool has_previous_terms = true, is_revoked, is_expired;
bool has_owner_applied, has_old_acceptor_applied, has_read, is_renewed;
byte owner_left, read_left, old_promise_left, new_promise_left;

#define HAVE_OLD_PROMISES_EXPIRED (has_old_acceptor_applied && old_promise_left == 0)

active proctype system() {
  do
  /* A leader of the owner reads its log, and may send the renewal much later, after its group has applied the change. */
  :: d_step { !has_owner_applied -> has_read = true; read_left = OLD_DURATION }
  :: d_step {
       has_read && !has_old_acceptor_applied -> old_promise_left = OLD_DURATION;
       RAISE(owner_left, (OMIT == RENEWAL_FROM_READ -> OLD_DURATION : read_left)); assert(!is_expired || owner_left == 0)
     }
  :: has_owner_applied = true
  :: has_old_acceptor_applied = true
  :: d_step { has_owner_applied && !is_revoked -> new_promise_left = NEW_DURATION; RAISE(owner_left, NEW_DURATION); is_renewed = true }
  :: d_step {
       HAVE_OLD_PROMISES_EXPIRED ||
         has_owner_applied && GUARD(RETIRE_RENEWED, is_renewed) && GUARD(RETIRE_DURATION, NEW_DURATION >= OLD_DURATION) ->
       has_previous_terms = false
     }
  :: is_revoked = true
  :: d_step {
       is_revoked && new_promise_left == 0 && (!has_previous_terms || HAVE_OLD_PROMISES_EXPIRED) ->
       is_expired = true; assert(owner_left == 0)
     }
  :: d_step { COUNT_DOWN(owner_left); COUNT_DOWN(read_left); COUNT_DOWN(old_promise_left); COUNT_DOWN(new_promise_left) }
  od
}
