/*
 * One group's part in a recovery of the global log. See barrier.md.
 *
 * Node 0 leads a new timeline. An old history with unknown voters may still serve a pinned
 * namespace. Sets of nodes are bit masks. Ages count up, and stop at VALIDITY.
 */

#define BARRIER_TIMELINE    1
#define BARRIER_ACTIVATION  2
#define BARRIER_INSTANT     3
#define BARRIER_EVERY_NODE  4
#define BARRIER_REPORT      5
#define BARRIER_AGE_QUORUM  6
#define BARRIER_REPLICA_SET 7
#define BARRIER_VOTER_AGE   8
#define BARRIER_CHALLENGE   9
#define MARKER_EXPIRY     10
#define COMPLETE_FILE     11
#define BARRIER_KEPT        12

#ifndef OMIT
#define OMIT 0
#endif
#ifndef VALIDITY
#define VALIDITY 1
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define COUNT_UP(age, is_running) age = ((is_running) -> (age < VALIDITY -> age + 1 : age) : 0)
#define HAS_QUORUM(file) (COUNT(file & ~confirmed) <= (OMIT == BARRIER_EVERY_NODE -> 1 : 0))
#define IS_BARRED(node) (!(stopped & node) && GUARD(BARRIER_TIMELINE, !(proven & node)))
#define LONG_FILE  31
#define SHORT_FILE 7

/* The old history. Each node that is not proven has no marker, or is in the new timeline. */
byte voters = LONG_FILE, proven = 30, stopped, holder_left;
/* Node 0. replied omits the nodes that have been activated since their reply. */
byte replied, replied_at_instant, confirmed, group_file = LONG_FILE, group_age;
bool is_evidence_early;
/* A report, which can be delayed without limit. */
bool has_sent_long_quorum, has_sent_short_quorum;
/* The voters. */
byte voter_file = LONG_FILE, voter_age, report_age;
bool is_reported, is_finished;

inline change_voter(node) {
  d_step { 2 * COUNT(voters & proven) > COUNT(voters) && COUNT(voters ^ node) >= 1 -> voters = voters ^ node }
}

inline act_on(node) {
  if
  /* A reboot, a restore, or a term of the new timeline. */
  :: d_step { proven = proven & ~node }
  /* A return to the old history. */
  :: d_step {
       !((stopped | proven) & node) && 2 * COUNT(voters & proven) > COUNT(voters) -> proven = proven | node;
       if
       :: OMIT != BARRIER_ACTIVATION -> replied = replied & ~node; replied_at_instant = replied_at_instant & ~node
       :: else
       fi
     }
  :: change_voter(node)
  :: d_step { IS_BARRED(node) && replied_at_instant == 0 && confirmed == 1 -> replied = replied | node }
  :: d_step { IS_BARRED(node) && GUARD(BARRIER_INSTANT, replied_at_instant & node) -> confirmed = confirmed | node; replied_at_instant = replied_at_instant & ~node }
  fi
}

active proctype system() {
  do
  :: change_voter(1)
  :: act_on(2)
  :: act_on(4)
  :: act_on(8)
  :: act_on(16)
  :: d_step { replied_at_instant = replied; replied = 0; confirmed = 1; is_evidence_early = false }
  :: d_step { group_file = LONG_FILE + SHORT_FILE - group_file; group_age = 0 }
  :: d_step { 2 * COUNT(voters & proven) > COUNT(voters) -> holder_left = VALIDITY; assert(!is_finished) }
  :: d_step {
       holder_left = (holder_left > 0 -> holder_left - 1 : 0);
       COUNT_UP(group_age, GUARD(BARRIER_AGE_QUORUM, HAS_QUORUM(group_file))); COUNT_UP(voter_age, true); COUNT_UP(report_age, is_reported)
     }
  /* The operator stops two nodes. It attests them, which shortens the voters' list, once earlier evidence has expired. */
  :: d_step { stopped == 0 -> stopped = LONG_FILE - SHORT_FILE; proven = proven & ~stopped; is_evidence_early = true }
  :: d_step {
       voter_file == LONG_FILE && GUARD(COMPLETE_FILE, stopped != 0 && !is_evidence_early) -> voter_file = SHORT_FILE; voter_age = 0;
       has_sent_short_quorum = has_sent_short_quorum && OMIT == BARRIER_CHALLENGE
     }
  /* They start again after the recovery, still cut off. */
  :: d_step { is_finished && stopped != 0 && OMIT == MARKER_EXPIRY -> proven = proven | stopped }
  /* The attestation ends, and they start without markers. The next round keeps the short list. */
  :: d_step { stopped != 0 && voter_file == SHORT_FILE && !is_finished && GUARD(BARRIER_KEPT, is_reported) -> stopped = 0; is_reported = false; report_age = 0 }
  :: d_step { has_sent_long_quorum = HAS_QUORUM(LONG_FILE); has_sent_short_quorum = HAS_QUORUM(SHORT_FILE) }
  :: d_step { GUARD(BARRIER_REPORT, (voter_file == LONG_FILE -> has_sent_long_quorum : has_sent_short_quorum)) -> is_reported = true }
  :: d_step {
       report_age == VALIDITY || is_reported && group_age == VALIDITY &&
         GUARD(BARRIER_REPLICA_SET, group_file == voter_file) && GUARD(BARRIER_VOTER_AGE, voter_age == VALIDITY) ->
       is_finished = true; assert(holder_left == 0)
     }
  od
}
