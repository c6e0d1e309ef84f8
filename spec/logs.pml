/*
 * Two global logs run at once, and each group may change between them at any time,
 * as if its leaders had different configuration files. See restore.md.
 *
 * Log 0 serves at first. Both logs await all three groups, but the directory of log 1
 * omits the last, which therefore cannot register there. Messages may be delayed.
 */

#define REGISTERED_BEFORE_FINISH 1
#define NO_RETURN_AFTER_REPORT   2
#define REGISTER_AFTER_ROUND     3
#define UNLISTED_REPORTS_LAST    4
#define ABANDON_LISTED           5
#define ABANDON_UNREGISTERED     6

#ifndef OMIT
#define OMIT 0
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define GUARD(name, condition) (OMIT == name || (condition))

#define ALL_GROUPS 7
#define LISTED_GROUPS(l) (l == 0 -> ALL_GROUPS : 3)
#define HAS(set, g) (((set) >> g) & 1)
#define INCLUDES(set, subset) (((set) & subset) == subset)

/* The sets have a bit for each group. */
typedef Log { byte id, reported, registered, sent_reports, sent_registrations; bool finished };
Log logs[2];
byte restart_count;

/* The log that each group has applied, with its ID. */
byte applied[3], applied_id[3];
bool serving[3];

active proctype system() {
  byte g, l;
  logs[0].reported = ALL_GROUPS; logs[0].registered = ALL_GROUPS; logs[0].finished = true;
end:
  do
  :: atomic {
       select(g : 0 .. 2); select(l : 0 .. 1);
       if
       :: applied[g] != l || applied_id[g] != logs[l].id ->
          if
          :: !HAS(logs[l].registered, g) && GUARD(NO_RETURN_AFTER_REPORT, !HAS(logs[l].reported, g)) ->
             applied[g] = l; applied_id[g] = logs[l].id; serving[g] = false
          :: applied[g] != l && HAS(logs[l].registered, g) && GUARD(ABANDON_LISTED, HAS(LISTED_GROUPS(applied[g]), g)) &&
               GUARD(ABANDON_UNREGISTERED, !HAS(logs[applied[g]].sent_registrations, g)) && !HAS(logs[applied[g]].registered, g) ->
             applied[g] = l; applied_id[g] = logs[l].id; serving[g] = false
          :: else -> /* The group contradicts the log, which starts again with a new ID. */
             if
             :: restart_count < RESTARTS ->
                restart_count++; logs[l].id++; logs[l].finished = false;
                logs[l].reported = 0; logs[l].registered = 0; logs[l].sent_reports = 0; logs[l].sent_registrations = 0
             :: else
             fi
          fi
       :: applied[g] == l && applied_id[g] == logs[l].id ->
          if
          :: GUARD(UNLISTED_REPORTS_LAST, HAS(LISTED_GROUPS(l), g) || INCLUDES(logs[l].reported, LISTED_GROUPS(l))) ->
             logs[l].sent_reports = logs[l].sent_reports | 1 << g
          :: HAS(LISTED_GROUPS(l), g) && GUARD(REGISTER_AFTER_ROUND, logs[l].reported == ALL_GROUPS) ->
             logs[l].sent_registrations = logs[l].sent_registrations | 1 << g
          :: logs[l].finished && HAS(logs[l].registered, g) ->
             serving[g] = true;
             assert(!(serving[0] && applied[0] != l || serving[1] && applied[1] != l || serving[2] && applied[2] != l))
          :: skip
          fi
       :: HAS(logs[l].sent_reports, g) -> logs[l].reported = logs[l].reported | 1 << g
       :: HAS(logs[l].sent_registrations, g) && logs[l].reported == ALL_GROUPS -> logs[l].registered = logs[l].registered | 1 << g
       :: logs[l].reported == ALL_GROUPS && GUARD(REGISTERED_BEFORE_FINISH, INCLUDES(logs[l].registered, LISTED_GROUPS(l))) -> logs[l].finished = true
       fi;
       g = 0; l = 0
     }
  od
}
