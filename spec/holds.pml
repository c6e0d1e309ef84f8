/*
 * A minimum hold, measured by the log's clock, across changes of leader, restarts, moves and takeovers. See queue.md.
 *
 * A job asks for one lock with the minimum hold HOLD, and its holder leaves at any time. Two replicas estimate the
 * log's time from the last entry that they have applied. Estimates are relative to the log's time, and ages saturate.
 */

#define HOLD_RETAINS          1
#define HOLD_AFTER_LOSS       2
#define CLOCK_FROM_LAST_ENTRY 3
#define HOLD_MOVES            4

#ifndef OMIT
#define OMIT 0
#endif
#ifndef HOLD
#define HOLD 3
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define ADD(value, amount) value = (value + amount < HOLD -> value + amount : HOLD)
#define SUBTRACT(value, amount) value = (value > amount -> value - amount : 0)

/* Replicated. hold_left is the end of the hold, less the table's age. */
bool is_held, has_predecessor;
byte age, hold_left;
/* By how much each replica's estimate exceeds the log's time. */
byte lead[2];
bit leader;
/* Real time since the last grant. */
byte since_grant = HOLD;

/* The leader proposes an entry, and both replicas apply it. */
inline append_entry() {
  ADD(age, lead[leader]); SUBTRACT(hold_left, lead[leader]);
  if
  :: OMIT == CLOCK_FROM_LAST_ENTRY -> SUBTRACT(lead[1 - leader], lead[leader])
  :: else -> lead[1 - leader] = 0
  fi;
  lead[leader] = 0
}

active proctype system() {
  do
  /* An estimate is shrunk by the drift bound, so it advances no faster than real time. */
  :: atomic { ADD(since_grant, 1); if :: ADD(lead[0], 1) :: skip fi; if :: ADD(lead[1], 1) :: skip fi }
  :: lead[0] = 0 /* It restarts, and replays its log. */
  :: lead[1] = 0
  :: leader = 1 - leader
  :: atomic { append_entry() }
  :: atomic {
       append_entry();
       if
       :: !is_held && GUARD(HOLD_RETAINS, hold_left == 0) && GUARD(HOLD_AFTER_LOSS, !has_predecessor || age >= HOLD) ->
          assert(since_grant >= HOLD); is_held = true; hold_left = HOLD; since_grant = 0
       :: else
       fi
     }
  :: atomic { append_entry(); is_held = false } /* The holder releases the lock, or its session ends. */
  :: atomic {
       /* A move. The destination continues the table's age from the entry that gives it the table. */
       if :: lead[leader] = HOLD :: lead[leader] = 0 fi;
       if :: OMIT != HOLD_MOVES -> lead[leader] = 0 :: else fi;
       lead[1 - leader] = 0
     }
  :: atomic { append_entry(); is_held = false; hold_left = 0; age = 0; has_predecessor = true } /* A takeover or a recovery. */
  od
}
