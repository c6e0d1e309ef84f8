/*
 * The regional groups vouch for a new history of the global group. machines.md describes the model.
 */

#define GROUP_APPLIES    1
#define EVERY_GROUP      2
#define INTACT_GROUPS    3
#define VOTER_MACHINES   4
#define NO_CONTRADICTION 5
#define READ_AFTER_BARRIER 6

#ifndef OMIT
#define OMIT 0
#endif

#define GUARD(name, condition) (OMIT == name || (condition))
#define IN(machine, h) (history[machine] == (h))
/* Machines 0 and 3 have the same node name. Entry 1 of the first history records machine 3 as pending, and entry 2 clears the flag. */
#define CAN_COMMIT (IN(named, 1) + IN(1, 1) + IN(2, 1) >= 2)
#define IS_BARRED(machine) (!IN(machine, 1))
#define IS_FIRST_BARRED (IS_BARRED(0) && GUARD(VOTER_MACHINES, kept_index == 0) || IS_BARRED(3) && GUARD(VOTER_MACHINES, kept_index == 2))

/* The history that each machine's marker belongs to, or 0. */
byte history[4];
/* The first history's log, and the part of it that the second has. */
byte last_index, named, kept_index;
byte applied_index[2], machine, group;
bit is_intact[2] = 1, has_vouched[2], has_started, has_barred, is_acknowledged;

active proctype cluster() {
  d_step { history[0] = 1; history[1] = 1; history[2] = 1 }
  do
  :: atomic { select (machine : 0 .. 3); history[machine] = 0; machine = 0 }
  :: d_step { CAN_COMMIT && last_index == 0 -> last_index = 1 }
  :: d_step { CAN_COMMIT && last_index == 1 && GUARD(GROUP_APPLIES, is_acknowledged) -> named = 3 }
  :: d_step { CAN_COMMIT && last_index == 1 && named == 3 -> last_index = 2 }
  :: d_step { IN(1, 1) && IN(2, 1) -> history[3 - named] = 0; history[named] = 1 }
  :: d_step { IN(named, 1) && IN(1, 1) -> history[2] = 1 }
  :: d_step { IN(named, 1) && IN(2, 1) -> history[1] = 1 }
  /* The second history's leader has any prefix of the log. */
  :: atomic { !has_started -> has_started = true; select (kept_index : 0 .. last_index) }
  :: d_step { has_started && IS_FIRST_BARRED + IS_BARRED(1) + IS_BARRED(2) >= 2 -> has_barred = true }
  :: atomic {
       select (group : 0 .. 1);
       if
       :: is_intact[group] -> applied_index[group] = last_index; is_acknowledged = is_acknowledged || last_index > 0
       /* A majority of the group returns to an image. */
       :: is_intact[group] = false; applied_index[group] = 0
       /* It registers again, which takes an entry of the first history. */
       :: CAN_COMMIT -> is_intact[group] = true; applied_index[group] = last_index
       :: has_started && GUARD(READ_AFTER_BARRIER, has_barred) && GUARD(INTACT_GROUPS, is_intact[group]) &&
            GUARD(NO_CONTRADICTION, applied_index[group] <= kept_index) ->
          has_vouched[group] = true
       fi;
       group = 0
     }
  :: d_step { has_barred && has_vouched[0] && GUARD(EVERY_GROUP, has_vouched[1]) -> assert(!CAN_COMMIT) }
  od
}
