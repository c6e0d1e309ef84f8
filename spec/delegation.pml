/*
 * Safety model of delegation: 3 regions, 2 groups, 1 namespace, 1 lock. Group 0
 * has a renewed lease and group 1 a pinned one. A region stands for a majority of
 * its acceptors, which acceptors.pml justifies. README.md lists the properties,
 * guards and abstractions; check.sh runs the model.
 */

#ifndef R
#define R 2                     /* initial renewal quorum: 1 or 2 */
#endif
#ifndef DURATION
#define DURATION 1              /* lease duration and session TTL in ticks: 1 to 3 */
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3             /* bound on global log entries */
#endif
#ifndef MOVES
#define MOVES 0                 /* 1: planned moves and aborts */
#endif
#ifndef TERMS
#define TERMS 0                 /* 1: changes of the renewal quorum */
#endif
#ifndef REINSTATES
#define REINSTATES 0            /* 1: revoked leases are extended and reinstated */
#endif
#define N 3                     /* regions; the macros below assume 3 */

/* Guards. -DOMIT=<name> removes one. */
#define ACK_UNREVOKED        1
#define ACK_EPOCH            2
#define CONFIRM_APPLIED      3
#define CONFIRM_EXPIRED       4
#define CONFIRM_QUORUM       5
#define CONFIRM_EPOCH        6
#define RESTART_CATCH_UP     7
#define RESTART_PROMISE      8
#define SNAPSHOT_PROMISE     9
#define PROMISE_SPANS_EPOCHS 10
#define BOTH_TERMS           11
#define RETIRE_EXPIRED        12
#define TRANSFER_MOVE_ID     13
#define TRANSFER_UNREVOKED   14
#define TRANSFER_PROMISE     15
#define TABLE_ID             16
#define REPLY_DEADLINE       17
#define CLIENT_DEADLINE_CAP  18
#define ATOMIC_VIEW          19
#define OWNERSHIP_RELEASE_FROZEN     20
#define IMPORT_FULL_TTL      21
#define RENEWAL_SCOPE        22
#define OWNERSHIP_RELEASE_APPLIED    23
#define OWNERSHIP_RELEASE_FINAL      24
#define FREEZE_ONCE          25
#define CONFIRM_BY_VOTER     26
#define ACK_UNBROKEN         27
#define REINSTATE_EPOCH      28
#define REINSTATE_TERMS      29
#ifndef OMIT
#define OMIT 0
#endif
#define HAS(guard) (OMIT != guard)
#define REQUIRE(guard, condition) (OMIT == guard || (condition))

/* The phases of a move at its source. */
#define UNFROZEN    0
#define FROZEN      1
#define RELEASED 2
#define ABANDONED   3
#define IS_FROZEN(g) (groups[g].phase == FROZEN || groups[g].phase == RELEASED)

/* The directory after a log prefix. */
typedef Directory {
  byte lease_epoch;
  byte revoked;
  byte quorum;
  byte previous_quorum;         /* 0: no previous terms */
  byte owner;
  byte namespace_epoch;
  byte takeover_epoch;          /* namespace_epoch at which the table was last empty */
  byte move_id                  /* 0: no move; the destination is the other group */
}

typedef Region {
  byte applied_index;
  byte promise;                 /* ticks remaining, at the region */
  byte previous_promise;        /* the part made before the applied lease epoch */
  byte is_renewed;              /* this process has acknowledged, and promise has run since */
  byte acked;                   /* ticks remaining, as counted by the group */
  byte confirmed                /* confirmation sent; survives a restart */
}

typedef Group {
  byte view_index;              /* global log prefix that the group applied */
  byte phase;                   /* of the move in the applied directory */
  byte release_timer;           /* ticks of validity that are left after the ownership release */
  byte takeover_epoch;          /* identifies the table that the group has */
  byte session_timer            /* 0: the lock is free in that table */
}

Directory history[MAX_INDEX + 1];
byte commit_index;
Region regions[N];
Group groups[2];
byte carried_timer;             /* group 0's deadline from earlier lease epochs */
byte transfer_promise;          /* ticks until a voter's promise for a transfer expires */
byte has_voter_confirmed;       /* before the last transfer, which only a revocation allows */
byte copied_move_id;            /* move for which the destination has a frozen table */
byte is_copy_stale;             /* the source has served since it sent that table */
byte released_move_id;       /* report in flight */
byte client_timer;              /* ticks until the latest holder's deadline */
byte client_group;              /* tracked only without RENEWAL_SCOPE */
byte max_served_epoch;
byte max_served_takeover_epoch;
hidden byte scratch;

#define HEAD        history[commit_index]
#define APPLIED(r)  history[regions[r].applied_index]
#define PREVIOUS(r) history[regions[r].applied_index - 1]
#define VIEW(g)     history[groups[g].view_index]
#define CAN_APPEND  (commit_index < MAX_INDEX)

#define ACK_COUNT(ticks) \
  ((regions[0].acked > ticks) + (regions[1].acked > ticks) + (regions[2].acked > ticks))
#define LEASE_EXCEEDS(g, ticks) \
  (g == 1 || carried_timer > ticks || ACK_COUNT(ticks) >= VIEW(0).quorum)
#define CONFIRM_COUNT (regions[0].confirmed + regions[1].confirmed + regions[2].confirmed)
#define INTERSECTS(count, size) (size == 0 || count >= N - size + HAS(CONFIRM_QUORUM))
#define PREVIOUS_EXPIRED(r) (APPLIED(r).lease_epoch == HEAD.lease_epoch && \
  REQUIRE(RETIRE_EXPIRED, regions[r].previous_promise == 0))
#define RENEWAL_EPOCH (HAS(ATOMIC_VIEW) -> VIEW(0).lease_epoch : HEAD.lease_epoch)

/* Symmetry reduction: regions are interchangeable, so they are kept sorted. */
#define SORT_KEY(r) (((((regions[r].applied_index * 4 + regions[r].promise) * 4 + \
  regions[r].previous_promise) * 4 + regions[r].acked) * 2 + regions[r].confirmed) * 2 + regions[r].is_renewed)
#define SWAP(a, b, field) \
  scratch = regions[a].field; regions[a].field = regions[b].field; regions[b].field = scratch
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

inline order_pair(a, b) {
  if
  :: SORT_KEY(a) > SORT_KEY(b) ->
     SWAP(a, b, applied_index); SWAP(a, b, promise); SWAP(a, b, previous_promise);
     SWAP(a, b, acked); SWAP(a, b, confirmed); SWAP(a, b, is_renewed)
  :: else
  fi
}

inline sort_regions() {
#ifndef NO_SYMMETRY
  order_pair(0, 1); order_pair(1, 2); order_pair(0, 1);
#endif
  skip
}

inline advance_time() {
  d_step {
    printf("tick\n");
    for (scratch : 0 .. N - 1) {
      DECREMENT(regions[scratch].promise);
      regions[scratch].is_renewed = regions[scratch].is_renewed && regions[scratch].promise > 0;
      DECREMENT(regions[scratch].previous_promise);
      DECREMENT(regions[scratch].acked)
    }
    DECREMENT(groups[0].session_timer); DECREMENT(groups[1].session_timer);
    DECREMENT(groups[0].release_timer); DECREMENT(groups[1].release_timer);
    DECREMENT(carried_timer); DECREMENT(client_timer); DECREMENT(transfer_promise);
    sort_regions()
  }
}

/* ---- Regions ---- */

inline renew_lease(r) {
  d_step {
    REQUIRE(ACK_EPOCH, APPLIED(r).lease_epoch == RENEWAL_EPOCH) &&
    REQUIRE(ACK_UNREVOKED, !APPLIED(r).revoked ||
      regions[r].promise > 0 && REQUIRE(ACK_UNBROKEN, regions[r].is_renewed));
    printf("region %d acknowledges a renewal\n", r);
    regions[r].promise = DURATION;
    regions[r].acked = DURATION;
    regions[r].is_renewed = REINSTATES;
    sort_regions()
  }
}

inline confirm_revocation(r) {
  d_step {
    !regions[r].confirmed && HEAD.revoked &&
    REQUIRE(CONFIRM_APPLIED, APPLIED(r).revoked && APPLIED(r).lease_epoch == HEAD.lease_epoch) &&
    REQUIRE(CONFIRM_EXPIRED, regions[r].promise == 0);
    printf("region %d confirms the revocation\n", r);
    regions[r].confirmed = 1;
    sort_regions()
  }
}

inline apply_entry(r) {
  d_step {
    regions[r].applied_index < commit_index;
    regions[r].applied_index++;
    printf("region %d applies entry %d\n", r, regions[r].applied_index);
    if
    :: TERMS && APPLIED(r).lease_epoch != PREVIOUS(r).lease_epoch ->
       regions[r].promise = (HAS(PROMISE_SPANS_EPOCHS) -> regions[r].promise : 0);
       regions[r].previous_promise = regions[r].promise
    :: else
    fi;
    sort_regions()
  }
}

inline promise_every_epoch(r, ticks) {
  regions[r].promise = ticks;
  regions[r].previous_promise = (TERMS -> ticks : 0)
}

/* The disk reverts to entry 0. A region that is unresponsive until it has caught up is
 * equivalent to one that catches up at once and is then not scheduled. */
inline restart_region(r) {
  d_step {
    printf("region %d restarts from an old disk\n", r);
    regions[r].applied_index = (HAS(RESTART_CATCH_UP) -> commit_index : 0);
    regions[r].is_renewed = 0;
    promise_every_epoch(r, (HAS(RESTART_PROMISE) -> DURATION : 0));
    sort_regions()
  }
}

/* ---- Global log: each condition is evaluated when the entry is applied ---- */

#define COPY(field) HEAD.field = history[commit_index - 1].field

inline append_entry() {
  commit_index++;
  COPY(lease_epoch); COPY(revoked); COPY(quorum); COPY(previous_quorum);
  COPY(owner); COPY(namespace_epoch); COPY(takeover_epoch); COPY(move_id)
}

inline clear_move() {
  HEAD.move_id = 0;
  copied_move_id = 0;
  is_copy_stale = 0;
  /* With the guard, the report can no longer apply. Clearing it merges states. */
  released_move_id = (HAS(TRANSFER_MOVE_ID) -> 0 : released_move_id)
}

/* Enabled at any time: safety does not depend on the reports of an expiry. */
inline commit_revoke() {
  d_step {
    CAN_APPEND && !HEAD.revoked;
    append_entry();
    printf("entry %d: revoke\n", commit_index);
    HEAD.revoked = 1
  }
}

/* Opens the next lease epoch, and assigns group 0's namespace to successor. */
inline commit_expire(successor) {
  d_step {
    CAN_APPEND && HEAD.revoked && INTERSECTS(CONFIRM_COUNT, HEAD.quorum) &&
    REQUIRE(CONFIRM_BY_VOTER, has_voter_confirmed || transfer_promise == 0) &&
    REQUIRE(BOTH_TERMS, INTERSECTS(CONFIRM_COUNT, HEAD.previous_quorum));
    append_entry();
    printf("entry %d: expire, with successor %d\n", commit_index, successor);
    HEAD.lease_epoch++;
    HEAD.revoked = 0;
    has_voter_confirmed = 0;
    HEAD.previous_quorum = 0;
    clear_move();
    if
    :: HEAD.owner == 0 ->
       HEAD.owner = successor;
       HEAD.namespace_epoch++;
       HEAD.takeover_epoch = HEAD.namespace_epoch
    :: else
    fi;
#if OMIT != CONFIRM_EPOCH
    regions[0].confirmed = 0; regions[1].confirmed = 0; regions[2].confirmed = 0;
#endif
    sort_regions()
  }
}

/* Enabled at any time: safety does not depend on the reports of a renewal. */
inline commit_reinstatement() {
  d_step {
    REINSTATES && CAN_APPEND && HEAD.revoked;
    append_entry();
    printf("entry %d: reinstate\n", commit_index);
    HEAD.revoked = 0;
    HEAD.previous_quorum = (HAS(REINSTATE_TERMS) && HEAD.previous_quorum > 0 -> HEAD.previous_quorum : TERMS * HEAD.quorum);
#if OMIT != REINSTATE_EPOCH
    HEAD.lease_epoch++;
    has_voter_confirmed = 0;
    regions[0].confirmed = 0; regions[1].confirmed = 0; regions[2].confirmed = 0;
#endif
    sort_regions()
  }
}

inline commit_terms_change() {
  d_step {
    TERMS && CAN_APPEND && !HEAD.revoked && HEAD.previous_quorum == 0;
    append_entry();
    HEAD.lease_epoch++;
    HEAD.previous_quorum = HEAD.quorum;
    HEAD.quorum = 3 - HEAD.quorum;
    printf("entry %d: the renewal quorum becomes %d\n", commit_index, HEAD.quorum)
  }
}

inline commit_terms_retirement() {
  d_step {
    CAN_APPEND && HEAD.previous_quorum > 0 &&
    INTERSECTS(PREVIOUS_EXPIRED(0) + PREVIOUS_EXPIRED(1) + PREVIOUS_EXPIRED(2), HEAD.previous_quorum);
    append_entry();
    printf("entry %d: retire the previous terms\n", commit_index);
    HEAD.previous_quorum = 0
  }
}

inline commit_move_start() {
  d_step {
    MOVES && CAN_APPEND && HEAD.move_id == 0 && !HEAD.revoked;
    append_entry();
    HEAD.move_id = commit_index + 1;
    printf("entry %d: start move %d\n", commit_index, HEAD.move_id)
  }
}

inline commit_move_abort() {
  d_step {
    CAN_APPEND && HEAD.move_id > 0;
    append_entry();
    printf("entry %d: abort move %d\n", commit_index, HEAD.move_id);
    clear_move()
  }
}

/* A voter learns of the transfer from the entry or from a snapshot, and guard names
 * the promise that it makes then. Any lag would only make the promise end later. */
inline commit_transfer(guard) {
  d_step {
    CAN_APPEND && HEAD.move_id > 0 && released_move_id > 0 &&
    REQUIRE(TRANSFER_MOVE_ID, released_move_id == HEAD.move_id) &&
    REQUIRE(TRANSFER_UNREVOKED, !HEAD.revoked);
    append_entry();
    HEAD.owner = 1 - HEAD.owner;
    HEAD.namespace_epoch++;
    printf("entry %d: transfer to group %d\n", commit_index, HEAD.owner);
    assert(copied_move_id > 0 && !is_copy_stale);
    has_voter_confirmed = has_voter_confirmed || HEAD.revoked && transfer_promise == 0;
    transfer_promise = (HAS(guard) && HEAD.owner == 0 -> DURATION : transfer_promise);
    clear_move()
  }
}

/* ---- Regional groups ---- */

/* A source acts only on the pending move. A step that is delayed past the end of
 * its move stands for one that is taken after it. */
#define IS_SOURCE(g) (VIEW(g).owner == g && VIEW(g).move_id > 0 && VIEW(g).move_id == HEAD.move_id)

/* The destination keeps the first frozen table that it receives for a move. */
inline apply_freeze(g) {
  d_step {
    IS_SOURCE(g) && (groups[g].phase == UNFROZEN || !HAS(FREEZE_ONCE) && groups[g].phase == ABANDONED);
    printf("group %d freezes and sends its table for move %d\n", g, VIEW(g).move_id);
    groups[g].phase = FROZEN;
    copied_move_id = VIEW(g).move_id
  }
}

/* Unfreeze and ownership release are entries of the source's log. Either can have been
 * proposed at any time since the freeze, so each is checked when it is applied. */
inline apply_unfreeze(g) {
  d_step {
    groups[g].phase == FROZEN || !HAS(OWNERSHIP_RELEASE_FINAL) && groups[g].phase == RELEASED;
    printf("group %d unfreezes\n", g);
    groups[g].phase = ABANDONED
  }
}

inline apply_and_report_ownership_release(g) {
  d_step {
    IS_SOURCE(g) && (groups[g].phase == FROZEN || !HAS(OWNERSHIP_RELEASE_FROZEN) && groups[g].phase == ABANDONED);
    printf("group %d releases ownership for move %d\n", g, VIEW(g).move_id);
    groups[g].phase = (HAS(OWNERSHIP_RELEASE_APPLIED) -> RELEASED : FROZEN);
    groups[g].release_timer = (DURATION > 1 -> DURATION : 0);
    released_move_id = VIEW(g).move_id
  }
}

/* The deadline outlives a change of lease epoch; single acknowledgements do not. */
inline carry_deadline() {
  do
  :: ACK_COUNT(carried_timer) >= VIEW(0).quorum -> carried_timer++
  :: else -> break
  od;
  regions[0].acked = 0; regions[1].acked = 0; regions[2].acked = 0;
  sort_regions()
}

inline apply_view(g, index) {
  d_step {
    groups[g].view_index < commit_index;
    printf("group %d applies the directory at entry %d\n", g, index);
    if
    :: g == 0 && history[index].lease_epoch != VIEW(g).lease_epoch -> carry_deadline()
    :: else
    fi;
    groups[g].phase = (history[index].move_id == VIEW(g).move_id -> groups[g].phase : UNFROZEN);
    groups[g].release_timer = (groups[g].phase == RELEASED -> groups[g].release_timer : 0);
    if
    :: history[index].namespace_epoch == VIEW(g).namespace_epoch
    :: !HAS(TABLE_ID) && history[index].owner == g && VIEW(g).owner == g  /* keeps its table */
    :: history[index].owner != g ->
       groups[g].takeover_epoch = 0;
       groups[g].session_timer = 0
    :: else ->                  /* empty after a takeover, imported after a transfer */
       groups[g].takeover_epoch = history[index].takeover_epoch;
       groups[g].session_timer = (HAS(IMPORT_FULL_TTL) &&
         history[index].takeover_epoch != history[index].namespace_epoch -> DURATION : 0)
    fi;
    groups[g].view_index = index
  }
}

/* Sets client_timer to max(client_timer, min(TTL, remaining delegation)). */
inline extend_client_deadline(g) {
  do
  :: client_timer < DURATION &&
     REQUIRE(CLIENT_DEADLINE_CAP, LEASE_EXCEEDS(g, client_timer)) -> client_timer++
  :: else -> break
  od;
  client_group = (HAS(RENEWAL_SCOPE) -> 0 : g)
}

/* Grants the lock if it is free in g's table; otherwise renews its session. */
inline serve_request(g) {
  d_step {
    VIEW(g).owner == g && !IS_FROZEN(g) && REQUIRE(REPLY_DEADLINE, LEASE_EXCEEDS(g, 0));
    printf("group %d serves at namespace_epoch %d (session_timer %d, client_timer %d)\n",
           g, VIEW(g).namespace_epoch, groups[g].session_timer, client_timer);
    assert(groups[g].session_timer > 0 || client_timer == 0);
    assert(VIEW(g).namespace_epoch >= max_served_epoch);
    assert(groups[g].takeover_epoch >= max_served_takeover_epoch);
    max_served_epoch = VIEW(g).namespace_epoch;
    max_served_takeover_epoch = groups[g].takeover_epoch;
    groups[g].session_timer = DURATION;
    is_copy_stale = (copied_move_id > 0);
    extend_client_deadline(g)
  }
}

/* A frozen table renews, and a released one gives no deadline beyond one TTL after the release.
 * With a DURATION of 1, a renewal cannot extend a running deadline. */
inline renew_frozen_session(g) {
  d_step {
    IS_FROZEN(g) && client_timer > 0 && LEASE_EXCEEDS(g, client_timer) &&
    client_timer < (groups[g].phase == FROZEN -> DURATION : groups[g].release_timer);
    printf("group %d renews the holder in a frozen table\n", g);
    groups[g].session_timer = DURATION;
    client_timer++
  }
}

/* Renews the holder's namespace session at g without that limit, or after g has lost the namespace. */
inline renew_stale_namespace_session(g) {
  d_step {
    !HAS(RENEWAL_SCOPE) && client_group == g && client_timer > 0 && LEASE_EXCEEDS(g, 0) &&
    (VIEW(g).owner != g || IS_FROZEN(g));
    printf("group %d renews the holder's namespace session\n", g);
    extend_client_deadline(g)
  }
}

#define REGION_ACTIONS(r) :: renew_lease(r) :: confirm_revocation(r) \
  :: apply_entry(r) :: restart_region(r)

#define GROUP_ACTIONS(g) :: serve_request(g) :: renew_frozen_session(g) :: renew_stale_namespace_session(g) \
  :: apply_freeze(g) :: apply_unfreeze(g) :: apply_and_report_ownership_release(g) :: commit_expire(g) \
  :: apply_view(g, groups[g].view_index + 1) :: apply_view(g, commit_index)

active proctype scheduler() {
  HEAD.quorum = R;
  HEAD.move_id = MOVES;         /* a move that is already pending saves one entry */
  if
  :: HEAD.owner = 0
  :: MOVES -> HEAD.owner = 1
  fi;
  do
  :: advance_time()
  :: commit_revoke()
  :: commit_reinstatement()
  :: commit_terms_change()
  :: commit_terms_retirement()
  :: commit_transfer(TRANSFER_PROMISE)
  :: commit_transfer(SNAPSHOT_PROMISE)
  :: commit_move_start()
  :: commit_move_abort()
  GROUP_ACTIONS(0)
  GROUP_ACTIONS(1)
  REGION_ACTIONS(0)
  REGION_ACTIONS(1)
  REGION_ACTIONS(2)
  od
}
