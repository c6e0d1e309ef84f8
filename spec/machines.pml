/*
 * The directory records each voter's machine, and so vouches for a new history of a regional group.
 * machines.md describes the model.
 */

#define COUNT_NAMED        1
#define MACHINE_PROOF      2
#define MACHINE_WAIT       3
#define NAME_BEFORE_WAIT   4
#define PENDING_COUNTS_NOT 5
#define SETTLE_NAMED       6
#define COUNT_CLONE        7

#ifndef OMIT
#define OMIT 0
#endif
#ifndef HISTORIES
#define HISTORIES 3
#endif
#ifndef CHANGES
#define CHANGES 4
#endif
/* With 1, machines 0 and 3 have one hardware ID, and the operator has not declared the IDs unique. */
#ifndef HAS_CLONE
#define HAS_CLONE 0
#endif

#define GUARD(name, condition) (OMIT == name || (condition))
/* Machines 0 and 3 have the same node name. A membership that names ANY counts both. */
#define ANY 4
#define HAS(set, machine) ((set) >> (machine) & 1)
#define IN(machine, h) (history[machine] == (h))
#define ADMITS(h, machine) (named[h] == ANY || named[h] == (machine) || HAS_CLONE)
#define HAS_FIRST(h, guard) (IN(0, h) && GUARD(guard, ADMITS(h, 0)) || IN(3, h) && GUARD(guard, ADMITS(h, 3)))
#define CAN_COMMIT(h) (HAS_FIRST(h, COUNT_NAMED) + IN(1, h) + IN(2, h) >= 2)
#define IS_BARRED(machine, h) (history[machine] == 0 || IN(machine, h))
#define IS_FIRST_BARRED(h) (GUARD(PENDING_COUNTS_NOT, !view_pending[h]) && (IS_BARRED(view[h], h) || HAS_CLONE && IS_BARRED(3 - view[h], h)))
#define HAS_BARRED_MACHINES(h) (IS_FIRST_BARRED(h) + IS_BARRED(1, h) + IS_BARRED(2, h) >= (HAS_CLONE && OMIT != COUNT_CLONE -> 3 : 2))
/* Such a history serves, or its replicas act as acceptors. */
#define ACTS(h) ((view_history[h] == (h) || is_waiting[h]) && CAN_COMMIT(h))

/* The directory. record is the machine of the name that has two. */
byte registered = 1, record = 0, record_index = 1;
bit is_pending;
/* The history that each machine's marker belongs to, or 0. */
byte history[4];
byte history_count = 1, h, machine, set;
/* Each history's log: the machine in its membership, and the directory that it has applied. */
byte named[HISTORIES + 1], view[HISTORIES + 1], view_index[HISTORIES + 1], view_history[HISTORIES + 1];
bit view_pending[HISTORIES + 1], is_waiting[HISTORIES + 1];
/* One message of each kind from each history, with the record's index that it refers to. */
byte request[HISTORIES + 1], request_index[HISTORIES + 1], registration_index[HISTORIES + 1];
bit request_pending[HISTORIES + 1];
hidden byte i, acting_count;

active proctype group() {
  d_step { history[0] = 1; history[1] = 1; history[2] = 1; view_index[1] = 1; view_history[1] = 1 }
  do
  /* A reboot, with any disk. */
  :: atomic { select (machine : 0 .. 3); history[machine] = 0; machine = 0 }
  /* Any majority of the names starts a history. */
  :: atomic {
       history_count < HISTORIES ->
       if :: set = 3 :: set = 5 :: set = 6 :: set = 7 :: set = 10 :: set = 12 :: set = 14 fi;
       d_step {
         history_count++; named[history_count] = ANY;
         for (i : 0 .. 3) { history[i] = (HAS(set, i) -> history_count : history[i]) };
         set = 0
       }
     }
  :: atomic {
       select (h : 1 .. HISTORIES);
       if
       /* The history applies the directory. Another record or registration restarts its wait. */
       :: CAN_COMMIT(h) && view_index[h] != record_index ->
          view[h] = record; view_pending[h] = is_pending; view_index[h] = record_index; view_history[h] = registered;
          is_waiting[h] = false
       :: CAN_COMMIT(h) && view_index[h] != 0 && (view_history[h] == h || HAS_BARRED_MACHINES(h)) -> named[h] = view[h]
       /* The wait counts once a linearizable read has confirmed the view. */
       :: CAN_COMMIT(h) && view_index[h] == record_index && view_history[h] != h &&
            GUARD(MACHINE_WAIT, HAS_BARRED_MACHINES(h) && GUARD(NAME_BEFORE_WAIT, named[h] == view[h])) ->
          is_waiting[h] = true; registration_index[h] = view_index[h]
       :: registration_index[h] == record_index && record_index < CHANGES -> registered = h; record_index++
       /* The registered leader asks for either machine. */
       :: CAN_COMMIT(h) && view_history[h] == h ->
          if :: request[h] = 0 :: request[h] = 3 fi;
          request_pending[h] = !GUARD(SETTLE_NAMED, named[h] == request[h]); request_index[h] = view_index[h]
       :: request_index[h] == record_index && record_index < CHANGES &&
            (request[h] != record || is_pending && !request_pending[h]) ->
          is_pending = (request[h] != record); record = request[h]; record_index++
       /* A member recovers with the proofs of the other two names, which need no leader. It supersedes its other machine. */
       :: IN(1, h) && IN(2, h) ->
          if :: machine = 0 :: machine = 3 fi;
          history[3 - machine] = (IN(3 - machine, h) -> 0 : history[3 - machine]); history[machine] = h
       :: HAS_FIRST(h, MACHINE_PROOF) && IN(1, h) -> history[2] = h
       :: HAS_FIRST(h, MACHINE_PROOF) && IN(2, h) -> history[1] = h
       :: else
       fi;
       d_step {
         acting_count = 0;
         for (i : 1 .. HISTORIES) {
           acting_count = acting_count + ACTS(i);
           assert(i == registered || !(view_history[i] == i && CAN_COMMIT(i)))
         };
         assert(acting_count <= 1);
         h = 0; machine = 0
       }
     }
  od
}
