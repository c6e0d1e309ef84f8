/*
 * The queue of one lock whose acquisitions are exclusive, shared, or one of two permits. See queue.md.
 *
 * Acquisitions arrive in the order of their numbers. Each that has its turn is granted or offered the lock, as its
 * client seems alive or not. A waiter may be suspended at any time, and return. queue.pml has the messages and timeouts.
 */

#define SAME_MODE      1
#define PERMIT_LIMIT   2
#define OFFER_OCCUPIES 3
#define NO_BARGING     4
#define ENTER_TOGETHER 5
#define DISPLACE_OFFER 6

#ifndef OMIT
#define OMIT 0
#endif
/* The number of suspensions. */
#ifndef FAULTS
#define FAULTS 2
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT 5
#define EACH(i) for (i : 0 .. COUNT - 1)

#define NEW       0
#define QUEUED    1
#define OFFERED   2
#define SUSPENDED 3
#define HELD      4
#define DONE      5

/* A mode is also the number of its holders that a lock can have. */
#define EXCLUSIVE 1
#define PERMIT    2
#define SHARED    COUNT

byte state[COUNT], mode[COUNT], slot[COUNT];
/* Bit a is set if the client of a has been silent, so that it needs an offer. */
byte stale;
byte arrival_count, fault_count;

hidden byte i, j, k, count, used_slots, fits, is_stopped;

#define IS_WAITING(a) (state[a] == QUEUED || state[a] == OFFERED)
#define OCCUPIES(a) (state[a] == HELD || state[a] == OFFERED && OMIT != OFFER_OCCUPIES)

/* Sets fits if only offers precede a, and the lock has room for it. */
inline find_turn(a) {
  count = 0; fits = true;
  EACH(j) {
    count = count + (j != a && OCCUPIES(j));
    fits = fits && (j == a || !OCCUPIES(j) || GUARD(SAME_MODE, mode[j] == mode[a])) &&
           (j >= a || state[j] != QUEUED || OMIT == NO_BARGING && mode[a] == SHARED)
  }
  fits = fits && (count < mode[a] || OMIT == PERMIT_LIMIT && mode[a] == PERMIT)
}

inline grant(a) {
  used_slots = 0;
  EACH(j) {
    used_slots = used_slots | (state[j] == HELD -> 1 << slot[j] : 0);
    /* No acquisition passes an earlier one that it would keep waiting. So no writer starves. */
    assert(!(j < a && state[j] == QUEUED))
  }
  state[a] = HELD;
  slot[a] = (mode[a] != PERMIT || (used_slots & 1) == 0 -> 0 : ((used_slots & 2) == 0 -> 1 : 2))
}

/* Ends every command. */
inline advance() {
  is_stopped = false;
  EACH(i) {
    if
    :: state[i] == QUEUED && !is_stopped ->
       find_turn(i);
       if
       :: fits && (stale & 1 << i) != 0 -> state[i] = OFFERED
       :: fits && (stale & 1 << i) == 0 -> grant(i)
       :: else
       fi;
       is_stopped = fits && OMIT == ENTER_TOGETHER
    :: else
    fi
  }
  check_safety()
}

inline check_safety() {
  EACH(i) {
    count = 0; fits = true;
    EACH(j) {
      /* Two holders are both shared, or are permits with distinct slots below the limit. */
      assert(!(i != j && state[i] == HELD && state[j] == HELD) || mode[i] == mode[j] && mode[i] != EXCLUSIVE &&
             (mode[i] == SHARED || slot[i] != slot[j] && slot[i] < PERMIT));
      count = count + (state[j] == HELD || state[j] == OFFERED);
      fits = fits && !(j < i && state[j] == QUEUED) && (state[j] != HELD && state[j] != OFFERED || mode[j] == mode[i])
    }
    /* Nobody waits who could enter. */
    assert(!(state[i] == QUEUED && fits && count < mode[i]))
  }
  skip /* A d_step must not end in a loop. */
}

/* A waiter that returns is granted the lock beside the offers if it fits, and else withdraws those behind it. */
inline resume(a) {
  find_turn(a);
  if
  :: fits -> grant(a)
  :: else ->
     state[a] = QUEUED; stale = stale & ~(1 << a);
     EACH(k) { state[k] = (k > a && state[k] == OFFERED && OMIT != DISPLACE_OFFER -> QUEUED : state[k]) }
  fi
}

active [COUNT] proctype client() {
  byte a = _pid;
end:
  do
  :: atomic {
       arrival_count == a ->
       if :: mode[a] = EXCLUSIVE :: mode[a] = PERMIT :: mode[a] = SHARED fi;
       d_step { arrival_count++; state[a] = QUEUED; advance() }
     }
  :: d_step { state[a] == QUEUED && (stale & 1 << a) == 0 -> stale = stale | 1 << a }
  /* An offer is taken without another check. */
  :: d_step { state[a] == OFFERED -> grant(a); stale = stale & ~(1 << a); advance() }
  :: d_step { state[a] == HELD || IS_WAITING(a) -> state[a] = DONE; mode[a] = 0; slot[a] = 0; stale = stale & ~(1 << a); advance() }
  :: d_step { fault_count < FAULTS && IS_WAITING(a) -> fault_count++; state[a] = SUSPENDED; advance() }
  :: d_step { state[a] == SUSPENDED -> resume(a); advance() }
  od
}
