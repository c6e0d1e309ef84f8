/*
 * The queues of two locks, with offers, probes and suspension. See queue.md.
 *
 * Three acquisitions arrive in the order of their numbers, each for any non-empty set of the locks. A client may
 * freeze and return. Events and requests take any time, and an event may be lost. The leader's timeout may fire
 * at any time, so safety depends on no duration. Time passes only when nothing else can happen.
 */

#define OFFER_WITHOUT_TOKEN 1
#define OWN_ACQUIRE         2
#define FIRST_IN_ALL        3
#define SUSPEND_KEEPS       4
#define SUSPEND_NOTIFIES    5
#define SUSPEND_UNANSWERED  6
#define RESUME_IN_ORDER     7
#define DISPLACE_OFFER      8
#define PROBE_TOGETHER      9
#define PROBE_BLOCKING      10
#define PUBLISH_RELEASE     11

#ifndef OMIT
#define OMIT 0
#endif
/* The number of freezes, lost events and early timeouts together. */
#ifndef FAULTS
#define FAULTS 2
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT 3
#define EACH(i) for (i : 0 .. COUNT - 1)

#define NEW       0
#define QUEUED    1
#define OFFERED   2
#define SUSPENDED 3
#define HELD      4
#define DONE      5

/* Replicated. locks is a set of bits. rank orders every queue. */
byte state[COUNT], locks[COUNT], rank[COUNT];
bool has_gap[COUNT]; /* The notification count exceeds the client's. */
/* The leader. has_answered follows an ACQUIRE that the log has before the proposed suspension. */
bool is_probed[COUNT], is_proposed[COUNT], has_answered[COUNT];
/* What watchers were last told: the locks that are held. */
byte published;
/* Messages. */
bool has_event[COUNT], has_request[COUNT];
/* Clients. */
bool is_frozen[COUNT], has_token[COUNT];
byte arrival_count, fault_count;
/* The timeouts that may still pass one after another, unless a lock or a client changes. */
byte rounds_left;

hidden byte i, j, held, ahead, has_changed, is_first;

#define IS_WAITING(a) (state[a] == QUEUED || state[a] == OFFERED)
#define CONFLICTS(a, b) (a != b && (locks[a] & locks[b]) != 0)
#define BLOCKS(a, b) (state[a] == QUEUED && state[b] == QUEUED && rank[a] < rank[b] && (locks[a] & locks[b] & ~HELD_LOCKS) != 0)
#define HELD_BY(a) (state[a] == HELD -> locks[a] : 0)
#define HELD_LOCKS (HELD_BY(0) | HELD_BY(1) | HELD_BY(2))
#define IS_IDLE(a) (is_frozen[a] || !has_event[a] && !has_gap[a]) && !has_request[a] && !is_proposed[a]
#define IS_QUIET (IS_IDLE(0) && IS_IDLE(1) && IS_IDLE(2))
#define HAS_PROBE (is_probed[0] || is_probed[1] || is_probed[2])
/* The probes that went with a running offer have missed a later change. */
#define RESTART_ROUNDS rounds_left = (state[0] == OFFERED || state[1] == OFFERED || state[2] == OFFERED -> 2 : 1)

inline probe(a) {
  if
  :: !is_probed[a] -> is_probed[a] = true; has_event[a] = true
  :: else
  fi
}

inline grant(a) {
  assert((locks[a] & HELD_LOCKS) == 0);
  state[a] = HELD; has_token[a] = true; is_probed[a] = false; has_gap[a] = false; RESTART_ROUNDS
}

/* Sets is_first if the waiter a is first for each of its locks, and they are free. */
inline find_turn(a) {
  ahead = HELD_LOCKS;
  EACH(j) { ahead = ahead | (IS_WAITING(j) && rank[j] < rank[a] -> locks[j] : 0) }
  is_first = IS_WAITING(a) && (OMIT == FIRST_IN_ALL -> (locks[a] & ~ahead) != 0 : (locks[a] & ahead) == 0)
}

/* Ends every command. claimant is the acquisition whose own ACQUIRE this is, or COUNT. */
inline advance(claimant) {
  has_changed = true;
  do
  :: has_changed ->
     has_changed = false;
     EACH(i) {
       find_turn(i);
       if
       :: is_first && i == claimant -> grant(i); has_changed = true
       :: is_first && i != claimant && state[i] == QUEUED ->
          state[i] = OFFERED; has_gap[i] = true; has_token[i] = (OMIT == OFFER_WITHOUT_TOKEN);
          is_probed[i] = true; has_event[i] = true;
          EACH(j) {
            if
            :: OMIT != PROBE_TOGETHER && IS_WAITING(j) && CONFLICTS(i, j) && is_frozen[j] -> probe(j)
            :: else
            fi
          }
       :: !is_first && state[i] == OFFERED && OMIT != DISPLACE_OFFER -> state[i] = QUEUED
       :: else
       fi
     }
  :: else -> break
  od;
  /* A live waiter would answer these probes, which changes nothing, so the model sends them only to frozen ones. */
  EACH(i) {
    EACH(j) {
      if
      :: OMIT != PROBE_BLOCKING && BLOCKS(i, j) && is_frozen[i] -> probe(i)
      :: else
      fi
    }
  }
  held = HELD_LOCKS;
  EACH(i) { held = held | (OMIT == PUBLISH_RELEASE && state[i] == OFFERED -> locks[i] & published : 0) }
  published = held;
  check_safety()
}

inline check_safety() {
  /* Readers see a release at once, also during an offer. */
  assert(published == HELD_LOCKS);
  EACH(i) {
    EACH(j) {
      /* No two clients have tokens for one lock. */
      assert(!(CONFLICTS(i, j) && has_token[i] && has_token[j]));
      /* Every queue is in the order of arrival, and no offer passes a waiter. */
      assert(!(CONFLICTS(i, j) && IS_WAITING(i) && IS_WAITING(j) && i < j && (rank[i] > rank[j] || state[j] == OFFERED)))
    }
  }
  skip /* A d_step must not end in a loop. */
}

inline apply_acquire(a) {
  has_request[a] = false; has_answered[a] = is_proposed[a]; is_probed[a] = false;
  if
  :: state[a] == SUSPENDED -> state[a] = QUEUED; rank[a] = (OMIT == RESUME_IN_ORDER -> COUNT : rank[a]); RESTART_ROUNDS
  :: state[a] == NEW -> assert(false) /* A live client has lost its position. */
  :: else
  fi;
  advance(a)
}

inline apply_suspension(a) {
  if
  :: is_proposed[a] && IS_WAITING(a) && GUARD(SUSPEND_UNANSWERED, !has_answered[a]) ->
     assert(!has_answered[a]); /* A waiter that has answered keeps its turn. */
     state[a] = (OMIT == SUSPEND_KEEPS -> NEW : SUSPENDED); is_probed[a] = false;
     has_gap[a] = has_gap[a] || OMIT != SUSPEND_NOTIFIES
  :: else
  fi;
  is_proposed[a] = false; has_answered[a] = false
}

active [COUNT] proctype client() {
  byte a = _pid;
end:
  do
  :: atomic {
       arrival_count == a ->
       if :: locks[a] = 1 :: locks[a] = 2 :: locks[a] = 3 fi;
       d_step { arrival_count++; rank[a] = a; state[a] = QUEUED; RESTART_ROUNDS; advance(a) }
     }
  /* It answers an event, or a gap that a renewal has shown. */
  :: d_step { !is_frozen[a] && has_event[a] -> has_event[a] = false; has_gap[a] = has_gap[a] && state[a] != OFFERED; has_request[a] = true }
  :: d_step { !is_frozen[a] && has_gap[a] -> has_gap[a] = false; has_request[a] = true }
  :: d_step { has_request[a] -> apply_acquire(a) }
  :: d_step { !is_frozen[a] && state[a] == HELD -> state[a] = DONE; has_token[a] = false; RESTART_ROUNDS; advance(COUNT) }
  /* Another call of the session is alive, although this acquisition's is not. */
  :: d_step { OMIT == OWN_ACQUIRE && state[a] == OFFERED -> grant(a); has_token[a] = !is_frozen[a]; advance(COUNT) }
  :: d_step {
       fault_count < FAULTS && !is_frozen[a] && IS_WAITING(a) -> fault_count++; is_frozen[a] = true; RESTART_ROUNDS;
       advance(COUNT) /* The leader repeats the probes of a blocking waiter. */
     }
  :: d_step { is_frozen[a] -> is_frozen[a] = false }
  :: d_step { fault_count < FAULTS && has_event[a] -> fault_count++; has_event[a] = false; RESTART_ROUNDS }
  :: d_step { fault_count < FAULTS && is_probed[a] && !is_proposed[a] -> fault_count++; is_proposed[a] = true; RESTART_ROUNDS }
  od
}

active proctype leader() {
end:
  do
  :: d_step { is_proposed[0] || is_proposed[1] || is_proposed[2] -> apply_suspension(0); apply_suspension(1); apply_suspension(2); advance(COUNT) }
  :: d_step {
       IS_QUIET && HAS_PROBE ->
       /* Frozen waiters of one lock cost one timeout together. */
       assert(rounds_left > 0 || locks[0] != locks[1] || locks[0] != locks[2]); rounds_left = (rounds_left == 2);
       EACH(i) { is_proposed[i] = is_probed[i] }
       skip
     }
  :: d_step {
       IS_QUIET && !HAS_PROBE ->
       /* Nothing more will happen by itself. Each live waiter is in its queues, and waits for a holder or a live waiter. */
       EACH(i) {
         ahead = 0;
         EACH(j) { ahead = ahead | (has_token[j] || IS_WAITING(j) && !is_frozen[j] && rank[j] < rank[i] -> locks[j] : 0) }
         assert(is_frozen[i] || state[i] != SUSPENDED && (!IS_WAITING(i) || (locks[i] & ahead) != 0))
       }
       skip
     }
  od
}
