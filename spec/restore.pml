/*
 * A global log that is initialized again or rolled back, while groups keep running,
 * are rolled back too, or are destroyed. See restore.md.
 *
 * Directories form a forest: a new log adds a root, and a rollback adds a branch.
 * Every directory stays deliverable forever, which models delayed messages and old
 * voters that an operator forgot.
 */

#define ALL_REPORTED     1
#define REPORT_ROUND     2
#define COMPILED_WAIT    3
#define CLOCK_FLOOR      4
#define CONFIRMED_SWITCH 5
#define VERIFY_HISTORY   6
#define APPLY_DESCENDANT 7
#define KEEP_INTACT      8
#define KEEP_RUNNING     9
#define FROZEN_UNRESPONSIVE    10
#define BARRIER_UNREGISTERED 11
#define BARRIER_EVERY_GROUP  12

#ifndef OMIT
#define OMIT 0
#endif
#ifndef DIRECTORIES
#define DIRECTORIES 5
#endif
#define GUARD(name, condition) (OMIT == name || (condition))

#define NONE 255
/* The longest validity that a client can have. A backup knows only a shorter one. */
#define MAX_VALIDITY 2
#define BACKUP_DURATION 1

mtype = { serving, verifying, barrier };

typedef Directory {
  byte ancestors = 1; /* A bit for each ancestor, and for the directory itself. */
  byte root;      /* The log ID. */
  byte owner;
  byte table;     /* The directory that assigned the owner. */
  byte range = 1; /* Orders the token ranges. */
  mtype phase = serving
};

Directory directories[DIRECTORIES];
byte count = 1;
byte head;
#define HEAD directories[head]
#define VIEW(g) directories[view[g]]
#define DESCENDS(later, earlier) ((directories[later].ancestors >> earlier) & 1)
#define HAS_ALL_REPORTS (reported[0] && reported[1])
#define IS_FROZEN (HEAD.phase == verifying || HEAD.phase == barrier && !HAS_ALL_REPORTS)

/* The groups. */
byte view[2];
bool registered[2] = true;
bool running[2] = true;
bool destroyed[2];

/* The current round of the global log. */
bool reported[2], reported_intact[2], reported_running[2];
byte waited;
/* Each group's own measurement of the wait. */
byte barred[2];
#define IS_BARRED(g) (!destroyed[g] && (!registered[g] || view[g] == head && HEAD.phase == barrier || OMIT == BARRIER_UNREGISTERED))
#define HAS_BARRED(g) (barred[g] == MAX_VALIDITY)
#define HAS_WAITED (waited >= (OMIT == COMPILED_WAIT -> BACKUP_DURATION : MAX_VALIDITY) || HAS_ALL_REPORTS && HAS_BARRED(1) && GUARD(BARRIER_EVERY_GROUP, HAS_BARRED(0)))

/* The holder of the one lock, and the wall clock in units of token ranges. */
byte validity, holder_table, holder_range = 1;
byte highest_range = 1, wall_clock = 1;

inline add_directory(parent, next_phase) {
  directories[count].ancestors = directories[parent].ancestors | 1 << count;
  directories[count].root = directories[parent].root;
  directories[count].owner = directories[parent].owner;
  directories[count].table = directories[parent].table;
  directories[count].range = directories[parent].range;
  directories[count].phase = next_phase;
  head = count;
  count++;
  reported[0] = false; reported[1] = false;
  reported_intact[0] = false; reported_intact[1] = false;
  reported_running[0] = false; reported_running[1] = false;
  waited = 0;
  barred[0] = barred[0] * IS_BARRED(0); barred[1] = barred[1] * IS_BARRED(1)
}

/* The backup is the first directory. */
inline start_log() {
  add_directory(0, barrier);
  HEAD.ancestors = 1 << head;
  HEAD.root = head;
  HEAD.owner = NONE
}

inline assign(g) {
  add_directory(head, serving);
  HEAD.owner = g;
  HEAD.table = head;
  HEAD.range = (OMIT != CLOCK_FLOOR && wall_clock > HEAD.range -> wall_clock : HEAD.range) + 1;
  highest_range = (HEAD.range > highest_range -> HEAD.range : highest_range)
}

inline applyView(g, d) {
  registered[g] = registered[g] && directories[d].root == VIEW(g).root || OMIT == CONFIRMED_SWITCH;
  view[g] = d
}

inline select_directory(d) {
  do
  :: d + 1 < count -> d++
  :: break
  od
}

active [2] proctype group() {
  byte g = _pid, d;
end:
  do
  :: atomic { /* Grant or renew. */
       !destroyed[g] && registered[g] && running[g] && VIEW(g).owner == g ->
       assert(VIEW(g).table == holder_table || validity == 0 && VIEW(g).range > holder_range);
       validity = MAX_VALIDITY; holder_table = VIEW(g).table; holder_range = VIEW(g).range
     }
  :: atomic { /* Receive any directory that was ever published. */
       !destroyed[g] -> select_directory(d);
       if
       :: DESCENDS(d, view[g]) || OMIT == CONFIRMED_SWITCH && directories[d].root != VIEW(g).root -> applyView(g, d)
       :: else
       fi;
       d = 0
     }
  :: atomic { /* A linearizable read returns a directory that does not descend from the view. */
       !destroyed[g] && !DESCENDS(head, view[g]) ->
       if
       :: HEAD.root != VIEW(g).root || OMIT == APPLY_DESCENDANT -> applyView(g, head)
       :: HEAD.root == VIEW(g).root && OMIT != APPLY_DESCENDANT && count < DIRECTORIES -> start_log()
       :: else
       fi
     }
  :: atomic { /* Report, or be attested as destroyed. */
       HEAD.phase != serving && !reported[g] && (destroyed[g] || view[g] == head || OMIT == REPORT_ROUND && VIEW(g).phase != serving) ->
       reported[g] = true;
       reported_intact[g] = !destroyed[g] && GUARD(KEEP_INTACT, registered[g]);
       reported_running[g] = reported_intact[g] && GUARD(KEEP_RUNNING, running[g])
     }
  :: atomic { /* Resume a timed-out lease, with acceptors that know only the present log. */
       !running[g] && view[g] == head && GUARD(FROZEN_UNRESPONSIVE, !IS_FROZEN) -> running[g] = true
     }
  :: atomic { !registered[g] && view[g] == head && !IS_FROZEN && HEAD.owner != g -> registered[g] = true; barred[g] = barred[g] * IS_BARRED(g) }
  :: atomic { /* Restore the group's disks. Its own recovery detects that, and its measurement was in memory. */
       registered[g] -> select_directory(d); view[g] = d; registered[g] = false; barred[g] = 0; d = 0
     }
  :: atomic { !destroyed[g] -> destroyed[g] = true }
  od
}

active proctype global_log() {
  byte d;
  bool keeps_owner;
end:
  do
  :: atomic { /* Time passes. Ranges do not outrun the wall clock by a whole wait. */
       validity = (validity > 0 -> validity - 1 : 0);
       barred[0] = (IS_BARRED(0) -> barred[0] + !HAS_BARRED(0) : 0);
       barred[1] = (IS_BARRED(1) -> barred[1] + !HAS_BARRED(1) : 0);
       if
       :: HEAD.phase == barrier && GUARD(ALL_REPORTED, HAS_ALL_REPORTS) && waited < MAX_VALIDITY -> waited++
       :: else
       fi
     }
  :: atomic { /* A takeover, whose proof of expiry delegation.pml checks. */
       count < DIRECTORIES && HEAD.phase == serving && (validity == 0 || holder_table != HEAD.table) ->
       running[HEAD.owner] = false; d = 1 - HEAD.owner; assign(d); d = 0
     }
  :: atomic { count < DIRECTORIES -> start_log() }
  :: atomic { /* Restore the voters' disks. */
       count < DIRECTORIES -> select_directory(d);
       add_directory(d, verifying);
       HEAD.phase = (OMIT == VERIFY_HISTORY -> directories[d].phase : verifying); d = 0
     }
  :: atomic {
       count < DIRECTORIES && HEAD.phase == verifying && HAS_ALL_REPORTS ->
       if
       :: reported_intact[0] && reported_intact[1] && HEAD.owner != NONE -> add_directory(head, serving)
       :: else ->
          keeps_owner = HEAD.owner != NONE && reported_running[HEAD.owner];
          add_directory(head, barrier);
          HEAD.owner = (keeps_owner -> HEAD.owner : NONE);
          keeps_owner = false
       fi
     }
  :: atomic {
       count < DIRECTORIES && HEAD.phase == barrier && HAS_WAITED ->
       wall_clock = highest_range;
       if
       :: HEAD.owner != NONE -> add_directory(head, serving)
       :: HEAD.owner == NONE -> assign(0)
       :: HEAD.owner == NONE -> assign(1)
       fi
     }
  od
}
