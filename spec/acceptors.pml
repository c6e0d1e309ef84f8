/*
 * Safety model of lease acceptors: one lease, which any 2 of 3 regions renew.
 * delegation.pml treats a region as one actor; this model shows that a majority
 * of a region's acceptors behaves like one. README.md lists the property, guards
 * and abstractions; check.sh runs the model.
 *
 * A set of acceptors is a bit mask. Region 0 has acceptors 0 to 2, and 3 can
 * replace 0. Region 1 has acceptor 4, or 4 to 6. Region 2 has acceptor 7. A region
 * of one is the abstract region of delegation.pml, and has no faults here. A lease
 * and a promise last until the next tick.
 */

#ifndef CHANGE
#define CHANGE 0                /* 1: acceptor 3 can replace acceptor 0 */
#endif
#ifndef FAULTS
#define FAULTS 1                /* 1: restarts from old disks, and lost logs */
#endif
#ifndef SECOND_SIZE
#define SECOND_SIZE 1           /* acceptors of region 1: 1 or 3 */
#endif

/* Guards. -DOMIT=<name> removes one. */
#define ACK_REGION_MAJORITY     1
#define CONFIRM_REGION_MAJORITY 2
#define CONFIRM_STORED          3
#define REPLICA_CATCH_UP        4
#define RESTART_PROMISE         5
#define ACK_CURRENT_LOG         6
#define ACCEPTORS_IN_TERMS      7
#ifndef OMIT
#define OMIT 0
#endif
#define HAS(guard) (OMIT != guard)

#define MAX_INDEX 3             /* change, retirement, revocation */
#define OLD_SET 7               /* region 0 before and after the change */
#define NEW_SET 14
#define SECOND_SET (SECOND_SIZE == 3 -> 112 : 16)

/* The lease after a prefix of the global log. */
typedef Lease {
  byte epoch;
  byte revoked;
  byte first_set;               /* region 0's acceptors in the terms */
  byte previous_first_set       /* the same in the previous terms, or 0 */
}

Lease history[MAX_INDEX + 1];
byte commit_index;
bool is_expired;

byte stored_index[3];           /* newest directory committed in a region's log */
byte required_index[3];         /* directory that proves that log current */
byte applied_index[8];
byte promised, previously_promised;
byte confirmed;                 /* confirmations sent; they survive a restart */

byte view_index;                /* directory that the lease's owner has applied */
byte acked;                     /* unexpired acknowledgements of its epoch */
bool has_carried_deadline;      /* from the epoch before a change of terms */
hidden byte scratch;

#define HEAD       history[commit_index]
#define VIEW       history[view_index]
#define APPLIED(a) history[applied_index[a]]
#define BIT(a)     (1 << a)
#define HAS_LOG(a) (FAULTS && (a < 4 || a < 7 && SECOND_SIZE == 3))
#define REGION(a)  (a < 4 -> 0 : (a < 7 -> 1 : 2))

/* Clearing the lowest bit of a mask leaves one exactly if it had two. */
#define TWO_OF(mask, guard) (HAS(guard) -> ((mask) & ((mask) - 1)) != 0 : (mask) != 0)
#define TWO_REGIONS(mask, first_set, guard) (TWO_OF(mask & first_set, guard) + \
  (SECOND_SIZE == 3 -> TWO_OF(mask & SECOND_SET, guard) : (mask & SECOND_SET) != 0) + \
  ((mask & BIT(7)) != 0) >= 2)
#define IS_HELD (has_carried_deadline || TWO_REGIONS(acked, VIEW.first_set, ACK_REGION_MAJORITY))
#define INTERSECTS(mask, first_set) (first_set == 0 || TWO_REGIONS(mask, first_set, CONFIRM_REGION_MAJORITY))
#define AT_HEAD(a) ((APPLIED(a).epoch == HEAD.epoch) << a)
#define OLD_AT_HEAD (AT_HEAD(0) | AT_HEAD(1) | AT_HEAD(2) | AT_HEAD(4) | AT_HEAD(5) | AT_HEAD(6) | AT_HEAD(7))
#define PREVIOUS_EXPIRED (~previously_promised & OLD_AT_HEAD)

/* previously_promised is read only for the old set, in the new epoch, while the
 * previous terms can be retired. Clearing the other bits merges equivalent states. */
inline clear_unread_promises() {
  previously_promised = (HEAD.previous_first_set != 0 && !HEAD.revoked -> previously_promised & OLD_AT_HEAD : 0)
}

inline advance_time() {
  d_step {
    printf("tick\n");
    promised = 0; previously_promised = 0; acked = 0; has_carried_deadline = false
  }
}

/* ---- Acceptors ---- */

inline renew_lease(a) {
  d_step {
    APPLIED(a).epoch == VIEW.epoch && !APPLIED(a).revoked &&
    (!HAS(ACK_CURRENT_LOG) || applied_index[a] >= required_index[REGION(a)]);
    printf("acceptor %d acknowledges a renewal\n", a);
    promised = promised | BIT(a);
    acked = acked | BIT(a);
    assert(!is_expired || !IS_HELD)
  }
}

/* A confirmation needs no catch-up, and no proof that the log is current. */
inline confirm_revocation(a) {
  d_step {
    !is_expired && APPLIED(a).revoked && !(promised & BIT(a));
    printf("acceptor %d confirms the revocation\n", a);
    confirmed = confirmed | BIT(a)
  }
}

#define APPLICABLE_INDEX(a) (HAS(CONFIRM_STORED) && HAS_LOG(a) -> stored_index[REGION(a)] : commit_index)

inline apply_directory(a) {
  d_step {
    applied_index[a] < APPLICABLE_INDEX(a);
    applied_index[a]++;
    printf("acceptor %d applies directory %d\n", a, applied_index[a]);
    if
    :: CHANGE && APPLIED(a).epoch != history[applied_index[a] - 1].epoch ->
       previously_promised = previously_promised | (promised & BIT(a));
       clear_unread_promises()
    :: else
    fi
  }
}

inline reset_memory(a) {
  applied_index[a] = 0;
  promised = (HAS(RESTART_PROMISE) -> promised | BIT(a) : promised & ~BIT(a));
  previously_promised = (CHANGE -> (previously_promised & ~BIT(a)) | (promised & BIT(a)) : 0)
}

/* The disk reverts to directory 0. The catch-up is a linearizable read of the
 * region's own log, which may be any distance behind the global log. */
inline restart_acceptor(a) {
  d_step {
    printf("acceptor %d restarts from an old disk\n", a);
    reset_memory(a);
    applied_index[a] = (HAS(REPLICA_CATCH_UP) -> stored_index[REGION(a)] : 0);
    clear_unread_promises()
  }
}

/* ---- Regional logs ---- */

inline store_directory(r) {
  d_step {
    stored_index[r] < commit_index;
    stored_index[r]++;
    printf("region %d commits directory %d\n", r, stored_index[r])
  }
}

/* Every disk of the region is emptied or rolled back. The log counts as current
 * again once it has a directory that was committed afterwards. */
inline lose_log(r, first, last) {
  d_step {
    printf("region %d loses its log\n", r);
    stored_index[r] = 0;
    required_index[r] = commit_index;
    for (scratch : first .. last) { reset_memory(scratch) }
    clear_unread_promises()
  }
}

/* ---- Global log ---- */

#define COPY(field) HEAD.field = history[commit_index - 1].field

inline append_entry() {
  commit_index++;
  COPY(epoch); COPY(revoked); COPY(first_set); COPY(previous_first_set)
}

inline commit_acceptor_change() {
  d_step {
    CHANGE && commit_index == 0;
    append_entry();
    printf("entry %d: acceptor 3 replaces acceptor 0\n", commit_index);
    HEAD.epoch++;
    HEAD.first_set = NEW_SET;
    HEAD.previous_first_set = (HAS(ACCEPTORS_IN_TERMS) -> OLD_SET : 0)
  }
}

inline commit_terms_retirement() {
  d_step {
    !HEAD.revoked && HEAD.previous_first_set != 0 && INTERSECTS(PREVIOUS_EXPIRED, OLD_SET);
    append_entry();
    printf("entry %d: retire the previous terms\n", commit_index);
    HEAD.previous_first_set = 0;
    clear_unread_promises()
  }
}

inline commit_revoke() {
  d_step {
    !HEAD.revoked;
    append_entry();
    printf("entry %d: revoke\n", commit_index);
    HEAD.revoked = 1;
    clear_unread_promises()
  }
}

/* No entry is appended: for this lease epoch, it would equal the revocation. */
inline commit_expire() {
  d_step {
    INTERSECTS(confirmed, HEAD.first_set) && INTERSECTS(confirmed, HEAD.previous_first_set);
    printf("the lease expires\n");
    is_expired = true;
    confirmed = 0;
    assert(!IS_HELD)
  }
}

/* ---- The owner, which never learns of the revocation ---- */

inline apply_changed_terms() {
  d_step {
    view_index == 0 && history[1].first_set == NEW_SET;
    printf("the owner applies directory 1\n");
    has_carried_deadline = IS_HELD;
    acked = 0;
    view_index = 1
  }
}

#define BASIC_ACTIONS(a) :: renew_lease(a) :: confirm_revocation(a) :: apply_directory(a)
#if FAULTS
#define ACCEPTOR_ACTIONS(a) BASIC_ACTIONS(a) :: restart_acceptor(a)
#define LOG_ACTIONS(r, first, last) :: store_directory(r) :: lose_log(r, first, last)
#else
#define ACCEPTOR_ACTIONS(a) BASIC_ACTIONS(a)
#define LOG_ACTIONS(r, first, last)
#endif

active proctype scheduler() {
  HEAD.first_set = OLD_SET;
  do
  :: commit_expire()
  :: commit_acceptor_change()
  :: commit_revoke()
  :: commit_terms_retirement()
  :: apply_changed_terms()
  :: advance_time()
  ACCEPTOR_ACTIONS(0) ACCEPTOR_ACTIONS(1) ACCEPTOR_ACTIONS(2)
  LOG_ACTIONS(0, 0, 2 + CHANGE)
#if CHANGE
  ACCEPTOR_ACTIONS(3)
#endif
#if SECOND_SIZE == 3
  ACCEPTOR_ACTIONS(4) ACCEPTOR_ACTIONS(5) ACCEPTOR_ACTIONS(6)
  LOG_ACTIONS(1, 4, 6)
#else
  BASIC_ACTIONS(4)
#endif
  BASIC_ACTIONS(7)
  od
}
