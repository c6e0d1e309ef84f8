/*
 * Renewals of one session that three replicas record in memory. See README.md.
 *
 * Time is the number of renewals that leaders have shared. A leader may expire the session
 * once it has waited from its bound, so no renewal of an earlier term may be later than that.
 */

#define RENEWAL_SHARED   1
#define RECORD_ALL       2
#define AGE_MAJORITY     3
#define AGE_BEFORE_QUERY 4
#define AGE_TERM         5

#ifndef OMIT
#define OMIT 0
#endif
#ifndef RENEWALS
#define RENEWALS 2
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#define NONE 255

byte now, recorded[3];
/* Replica 0 leads the first term, and replica 1 the second. */
bool is_in_second_term[3];
byte bound = NONE;
/* The last renewal that a majority has confirmed in the first term. */
byte confirmed;
/* Replies, which stay deliverable forever: to the new leader, and from the old one to replica 2. */
byte voter_reply = NONE, leader_reply = NONE, asked_at;

/* Any heartbeat may be delayed. A replica records the time of its arrival. */
#define RECEIVE(follower, renewal) d_step { renewal <= now && !is_in_second_term[follower] -> \
  recorded[follower] = (OMIT == RENEWAL_SHARED -> recorded[follower] : now); confirmed = MAX(confirmed, renewal) }
#define RESTART(replica) d_step { recorded[replica] = (OMIT == RECORD_ALL -> 0 : now) }
#define ANSWER(voter) d_step { GUARD(AGE_TERM, is_in_second_term[voter]) -> voter_reply = recorded[voter] }

active proctype system() {
  do
  :: d_step { now < RENEWALS && !is_in_second_term[0] -> now++; recorded[0] = now }
  :: RECEIVE(1, 1) :: RECEIVE(1, RENEWALS) :: RECEIVE(2, 1) :: RECEIVE(2, RENEWALS)
  :: RESTART(0) :: RESTART(1) :: RESTART(2)
  :: is_in_second_term[0] = true :: is_in_second_term[1] = true :: is_in_second_term[2] = true
  :: d_step { bound == NONE && is_in_second_term[1] && (is_in_second_term[0] || is_in_second_term[2]) -> bound = now }
  :: ANSWER(0) :: ANSWER(2)
  :: d_step { bound != NONE && voter_reply != NONE -> bound = MIN(bound, MAX(recorded[1], voter_reply)) }
  :: d_step { bound != NONE && OMIT == AGE_MAJORITY -> bound = MIN(bound, recorded[1]) }
  :: d_step { !is_in_second_term[0] && !is_in_second_term[2] -> asked_at = now; leader_reply = recorded[0] }
  :: d_step { leader_reply != NONE && GUARD(AGE_BEFORE_QUERY, recorded[2] <= asked_at) -> recorded[2] = MIN(recorded[2], leader_reply) }
  :: assert(confirmed <= bound)
  od
}
