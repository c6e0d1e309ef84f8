/*
 * A session with a handle during a move. One caller closes it at the destination, while another renews it
 * at the source, which never learns the outcome. See README.md. Timers count down.
 *
 * Property: no renewal succeeds after the close, and the destination expires the session after every deadline.
 */

#define CLOSE_WAITS   1
#define HANDLE_PERIOD 2

#ifndef OMIT
#define OMIT 0
#endif
#ifndef TTL
#define TTL 1
#endif
#define PERIOD 3
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

bool is_released, is_transferred, is_closed;
byte source_left, close_wait, expiry_wait, deadline_left;

active proctype system() {
  do
  :: atomic {
       COUNT_DOWN(source_left); COUNT_DOWN(expiry_wait); COUNT_DOWN(deadline_left);
       if :: COUNT_DOWN(close_wait) :: skip fi /* The table's age may advance slowly. */
     }
  :: d_step { !is_released -> deadline_left = TTL }
  :: d_step { !is_released -> is_released = true; source_left = PERIOD }
  :: d_step { is_released && !is_transferred -> is_transferred = true; close_wait = PERIOD; expiry_wait = PERIOD }
  :: d_step {
       is_released && GUARD(HANDLE_PERIOD, source_left > 0) -> assert(!is_closed);
       deadline_left = (source_left < TTL -> source_left : TTL)
     }
  :: d_step { is_transferred && GUARD(CLOSE_WAITS, close_wait == 0) -> is_closed = true }
  :: d_step { is_transferred && expiry_wait == 0 -> assert(deadline_left == 0) }
  od
}
