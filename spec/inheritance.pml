/*
 * A restarted acceptor inherits a bound of its predecessors' promises from the rest of its region. See takeover.md.
 *
 * The region alone renews the lease. A run is shorter than the lease, so no promise expires, and
 * an acceptor either may have promised or has not. Sets of acceptors are bit masks.
 */

#define INHERIT_MAJORITY    1
#define INHERIT_ACTIVATION  2
#define ANSWER_AFTER_READ   3
#define ANSWER_INHERITED    4
#define RESTRICT_ANSWER     5
#define RESTRICT_ACTIVATION 6

#ifndef OMIT
#define OMIT 0
#endif
#ifndef SIZE
#define SIZE 3                  /* acceptors: 3 or 5 */
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#ifndef REQUESTS
#define REQUESTS 2
#endif
#define HAS(guard) (OMIT != guard)
#define BIT(a) (1 << a)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define MAJORITY (SIZE / 2 + 1)
#define INTERSECTS(mask) (COUNT(mask) > SIZE - MAJORITY)

byte sent_count, restart_count;
byte promised, restarted, confirmed;
byte has_stale_process;         /* a superseded process without a promise still runs */
byte answered[SIZE];            /* the peers that have answered without a promise */
byte excluded_count[SIZE];      /* requests that were sent before the last answer or activation */
byte counted[REQUESTS];         /* for each request, the acceptors that the owner counts for it */
hidden byte i;

#define HAS_INHERITED(a) (HAS(INHERIT_MAJORITY) -> INTERSECTS(answered[a]) : INTERSECTS(answered[a] | BIT(a)))
#define IS_CLEAR(a) (!(promised & BIT(a)) && (!(restarted & BIT(a)) || HAS_INHERITED(a)))

inline check_exclusion() {
  for (i : 0 .. REQUESTS - 1) { assert(COUNT(counted[i]) < MAJORITY || !INTERSECTS(confirmed)) }
  skip
}

/* It follows a read, so it precedes the next activation. It also counts for earlier requests. */
inline acknowledge(a, request) {
  d_step {
    !(confirmed & BIT(a)) && request < sent_count;
    promised = promised | BIT(a);
    for (i : excluded_count[a] .. request) { counted[i] = counted[i] | BIT(a) }
    check_exclusion()
  }
}

inline restart(a) {
  d_step {
    restart_count < RESTARTS;
    restart_count++;
    has_stale_process = has_stale_process | (!HAS(ANSWER_AFTER_READ) && IS_CLEAR(a)) << a;
    promised = promised & ~BIT(a);
    restarted = restarted | BIT(a);
    answered[a] = (HAS(INHERIT_ACTIVATION) -> 0 : answered[a]);
    excluded_count[a] = (HAS(RESTRICT_ACTIVATION) -> sent_count : 0)
  }
}

/* An answer with a promise lowers nothing, and is omitted. */
inline answer(a, peer) {
  d_step {
    peer < SIZE && peer != a && (restarted & BIT(a)) &&
    (IS_CLEAR(peer) || (has_stale_process & BIT(peer)) || !HAS(ANSWER_INHERITED) && !(promised & BIT(peer)));
    answered[a] = answered[a] | BIT(peer);
    excluded_count[peer] = (HAS(RESTRICT_ANSWER) -> sent_count : excluded_count[peer])
  }
}

/* An acceptor may apply the revocation at any time. Once it has confirmed, none of its processes acknowledges. */
inline confirm(a) {
  d_step { IS_CLEAR(a); confirmed = confirmed | BIT(a); check_exclusion() }
}

#define ACTIONS(a) :: acknowledge(a, 0) :: acknowledge(a, REQUESTS - 1) :: restart(a) :: confirm(a) \
  :: answer(a, 0) :: answer(a, 1) :: answer(a, 2) :: answer(a, 3) :: answer(a, 4)

active proctype system() {
end:
  do
  :: d_step { sent_count < REQUESTS; sent_count++ }
  ACTIONS(0) ACTIONS(1) ACTIONS(2)
#if SIZE == 5
  ACTIONS(3) ACTIONS(4)
#endif
  od
}
