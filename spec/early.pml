/*
 * A gateway counts the majority for one entry, from the leader's early reply and the followers' sync notices.
 * Meanwhile members crash or lose their disks, and a candidate without the entry collects votes. See README.md.
 *
 * Property: the gateway never releases the reply if that candidate is, or can still be, elected.
 */

#define EARLY_MAJORITY      1
#define EARLY_SAME_KEY      2
#define NOTICE_LEADER_SYNC  3
#define NOTICE_TERM         4
#define NOTICE_INCARNATIONS 5

#ifndef OMIT
#define OMIT 0
#endif
#ifndef SIZE
#define SIZE 3
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) & BIT(member)) != 0)
#define NONE 255
/* Member 0 leads, and followers up to LAST_RECIPIENT may get the entry. Member OTHERS stands for all that never do. */
#define LAST_RECIPIENT (SIZE / 2)
#define OTHERS (LAST_RECIPIENT + 1)
#define ALL (BIT(OTHERS + 1) - 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + 2 * HAS(set, 3))

/* These are sets of members. A set of replaced members stands for the incarnations that a member knows, and so for a quorum key. */
byte received = 1, synced, replaced, voted, floored;
byte known[SIZE], awaited[SIZE];
/* These are keys, or NONE. */
byte append[SIZE] = NONE, request[SIZE] = NONE, notice[SIZE] = NONE, reply = NONE;
bool is_leading = true, is_released;

#define IS_ACTIVE(member) (awaited[member] == 0)
#define IS_COUNTED(member) (member <= LAST_RECIPIENT && notice[member % SIZE] != NONE && GUARD(EARLY_SAME_KEY, notice[member % SIZE] == reply))

inline check_property() { assert(!is_released || 2 * COUNT(voted) < SIZE) }

inline exchange_query(other) {
  awaited[me] = awaited[me] & ~BIT(other);
  known[other] = known[other] | known[me];
  known[me] = known[other];
  if :: HAS(received, other) -> floored = floored | BIT(me) :: else fi
}

proctype member(byte me) {
end:
  do
  :: d_step { me > 0 && me <= LAST_RECIPIENT && is_leading && append[me] == NONE -> append[me] = known[0] }
  :: d_step { /* A Raft message names the incarnations of both ends. */
       append[me] != NONE && IS_ACTIVE(me) && !HAS(voted, me) && !HAS(known[me], 0) && HAS(append[me], me) == HAS(replaced, me) ->
       received = received | BIT(me); request[me] = append[me]; append[me] = NONE
     }
  :: d_step { HAS(received, me) -> synced = synced | BIT(me) }
  :: d_step { /* The follower acknowledges the entry, or a later leader's entry at its index. */
       request[me] != NONE && (HAS(synced, me) || OMIT == NOTICE_TERM && HAS(voted, me)) &&
       GUARD(NOTICE_INCARNATIONS, (known[me] & ~request[me]) == 0) -> notice[me] = request[me]
     }
  :: d_step { OMIT == NOTICE_TERM && !HAS(synced, me) && me > 0 -> received = received & ~BIT(me) }
  :: d_step { /* A crash. */
       received = received & (synced | ~BIT(me)); request[me] = NONE; is_leading = is_leading && me != 0
     }
  :: d_step { /* The loss of the disk. A voter's later recovery is the subject of recovery.pml. */
       me <= LAST_RECIPIENT && !HAS(replaced, me) && !HAS(voted, me) && COUNT(replaced) < LOSSES ->
       received = received & ~BIT(me); synced = synced & ~BIT(me); request[me] = NONE; is_leading = is_leading && me != 0;
       replaced = replaced | BIT(me); known[me] = BIT(me); awaited[me] = ALL & ~BIT(me)
     }
  :: d_step { HAS(awaited[me], 0) -> exchange_query(0) }
  :: d_step { HAS(awaited[me], 1) -> exchange_query(1) }
  :: d_step { HAS(awaited[me], 2) -> exchange_query(2) }
#if SIZE == 5
  :: d_step { HAS(awaited[me], 3) -> exchange_query(3) }
#endif
  :: d_step { HAS(awaited[me], 0) -> known[0] = known[0] | known[me] } /* The leader's reply is lost. */
  :: d_step {
       IS_ACTIVE(me) && !HAS(received, me) && !HAS(floored, me) ->
       voted = voted | BIT(me); is_leading = is_leading && me != 0; check_property()
     }
  od
}

init {
  byte index;
  atomic { for (index : 0 .. OTHERS) { run member(index) } }
end:
  do
  :: d_step { is_leading && GUARD(NOTICE_LEADER_SYNC, HAS(synced, 0)) -> reply = known[0] }
  :: d_step {
       reply != NONE && IS_COUNTED(1) + IS_COUNTED(2) + (OMIT == EARLY_MAJORITY) >= SIZE / 2 -> is_released = true; check_property()
     }
  od
}
