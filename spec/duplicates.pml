/*
 * Two machines under one node name, in a group of three names. See duplicates.md.
 *
 * Bit n of a set is the first machine of name n, and bit n + 3 its second. Each recovery is one step.
 */

#define AWAIT_EVERY_NODE 1
#define VERIFIED_STORES  2
#define REPLACED_STORE   3
#define FOREIGN_REJOIN   4
#define MARKER_EXPIRY    5

#ifndef OMIT
#define OMIT 0
#endif
#ifndef JOINS
#define JOINS 3
#endif
#ifndef RECOVERIES
#define RECOVERIES 1
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define HAS(set, machine) ((set) >> (machine) & 1)
#define NAMES(set) (((set) | (set) >> 3) & 7)
#define IS_MAJORITY(set) (HAS(NAMES(set), 0) + HAS(NAMES(set), 1) + HAS(NAMES(set), 2) >= 2)
#define BOTH(machine) (9 << (machine) % 3)
#define KNOWN(machine, name) known_joins[3 * (machine) + (name)]
#define FOR_EACH(index, count) for (index : 0 .. count - 1)

/* current has the latest incarnations with markers of the newest history. */
byte existing = 7, current = 7, foreign, join_count, recovery_count;
/* The last join of each name, in the newest history and on each disk. */
byte latest_joins[3], known_joins[18];
hidden byte i, j, is_allowed, survivors;
byte machine, set, attested;

inline replicate(machines) {
  FOR_EACH(i, 6) { FOR_EACH(j, 3) { KNOWN(i, j) = (HAS(machines, i) -> latest_joins[j] : KNOWN(i, j)) } };
  skip
}

inline activate() { current = current & ~BOTH(machine) | 1 << machine; foreign = foreign & ~(1 << machine) }

active proctype system() {
  do
  :: atomic {
       select (machine : 0 .. 5);
       if
       /* A reboot, or a stop that outlasts the marker. */
       :: current = current & ~(1 << machine)
       /* A second machine starts from a copy. An empty disk has fewer ways to recover. */
       :: d_step {
            !HAS(existing, machine) -> existing = existing | 1 << machine; foreign = foreign | 1 << machine;
            FOR_EACH(j, 3) { KNOWN(machine, j) = KNOWN((machine + 3) % 6, j) };
            skip
          }
       /* The other two names commit a rejoin entry. */
       :: d_step {
            HAS(existing & ~current, machine) && IS_MAJORITY(current & ~BOTH(machine)) && join_count < JOINS ->
            join_count++; latest_joins[machine % 3] = join_count; activate(); replicate(current)
          }
       /* They answer, and nothing is logged. A replaced store has become foreign. */
       :: d_step {
            HAS(existing & ~current, machine) && IS_MAJORITY(current & ~BOTH(machine)) &&
              GUARD(FOREIGN_REJOIN, !HAS(foreign, machine) && KNOWN(machine, machine % 3) == latest_joins[machine % 3]) ->
            activate(); replicate(current)
          }
       fi;
       machine = 0
     }
  /* The machines of set start an unproven history. Every other machine of an attested name is stopped for a minute. */
  :: atomic {
       recovery_count < RECOVERIES -> select (set : 1 .. 63); select (attested : 0 .. 7);
       d_step {
         is_allowed = (set & ~existing) == 0 && (set & set >> 3) == 0 && IS_MAJORITY(set) &&
           GUARD(AWAIT_EVERY_NODE, (NAMES(set) | attested) == 7) && GUARD(VERIFIED_STORES, (NAMES(set & foreign) & ~attested) == 0);
         FOR_EACH(i, 6) {
           FOR_EACH(j, 6) {
             is_allowed = is_allowed &&
               GUARD(REPLACED_STORE, !HAS(set, i) || !HAS(set, j) || HAS(attested, i % 3) || KNOWN(j, i % 3) <= KNOWN(i, i % 3))
           }
         };
         if
         :: is_allowed ->
            survivors = current & ~set & ~(OMIT == MARKER_EXPIRY -> 0 : 9 * attested);
            assert(!IS_MAJORITY(survivors));
            /* An attestation of a name that answers retires its other machine for good. */
            existing = existing & (set | ~(9 * (attested & NAMES(set))));
            recovery_count++; current = set; foreign = foreign & ~set; replicate(set)
         :: else
         fi;
         set = 0; attested = 0
       }
     }
  od
}
