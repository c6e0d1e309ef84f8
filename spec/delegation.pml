/*
 * Safety model of delegation: 3 voters, 2 groups, 1 namespace, 1 lock. Group 0
 * has a renewed lease and group 1 a pinned one. README.md lists the properties,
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
#define N 3                     /* voters; the macros below assume 3 */

/* Guards. -DOMIT=<name> removes one. */
#define ACK_UNREVOKED        1
#define ACK_EPOCH            2
#define CONFIRM_APPLIED      3
#define CONFIRM_LAPSED       4
#define CONFIRM_QUORUM       5
#define CONFIRM_EPOCH        6
#define RESTART_CATCH_UP     7
#define RESTART_PROMISE      8
#define SNAPSHOT_PROMISE     9
#define PROMISE_SPANS_EPOCHS 10
#define BOTH_TERMS           11
#define RETIRE_LAPSED        12
#define TRANSFER_MOVE_ID     13
#define TRANSFER_UNREVOKED   14
#define TRANSFER_PROMISE     15
#define TABLE_ID             16
#define REPLY_DEADLINE       17
#define CLIENT_DEADLINE_CAP  18
#define ATOMIC_VIEW          19
#define SURRENDER_FROZEN     20
#define IMPORT_FULL_TTL      21
#define RENEWAL_SCOPE        22
#ifndef OMIT
#define OMIT 0
#endif
#define HAS(guard) (OMIT != guard)
#define REQUIRE(guard, condition) (OMIT == guard || (condition))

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

typedef Voter {
  byte applied_index;
  byte promise;                 /* ticks remaining, at the voter */
  byte previous_promise;        /* the part made before the applied lease epoch */
  byte acked;                   /* ticks remaining, as counted by the group */
  byte confirmed                /* confirmation sent; survives a restart */
}

typedef Group {
  byte view_index;              /* global log prefix that the group adopted */
  byte frozen;
  byte takeover_epoch;          /* identifies the table that the group has */
  byte session_timer            /* 0: the lock is free in that table */
}

Directory history[MAX_INDEX + 1];
byte commit_index;
Voter voters[N];
Group groups[2];
byte carried_timer;             /* group 0's deadline from earlier lease epochs */
byte surrendered_move_id;       /* report in flight */
byte client_timer;              /* ticks until the latest holder's deadline */
byte client_group;              /* tracked only without RENEWAL_SCOPE */
byte max_served_epoch;
byte max_served_takeover_epoch;
hidden byte scratch;

#define HEAD        history[commit_index]
#define APPLIED(v)  history[voters[v].applied_index]
#define PREVIOUS(v) history[voters[v].applied_index - 1]
#define VIEW(g)     history[groups[g].view_index]
#define CAN_APPEND  (commit_index < MAX_INDEX)

#define ACK_COUNT(ticks) \
  ((voters[0].acked > ticks) + (voters[1].acked > ticks) + (voters[2].acked > ticks))
#define LEASE_EXCEEDS(g, ticks) \
  (g == 1 || carried_timer > ticks || ACK_COUNT(ticks) >= VIEW(0).quorum)
#define CONFIRM_COUNT (voters[0].confirmed + voters[1].confirmed + voters[2].confirmed)
#define INTERSECTS(count, size) (size == 0 || count >= N - size + HAS(CONFIRM_QUORUM))
#define PREVIOUS_LAPSED(v) (APPLIED(v).lease_epoch == HEAD.lease_epoch && \
  REQUIRE(RETIRE_LAPSED, voters[v].previous_promise == 0))
#define RENEWAL_EPOCH (HAS(ATOMIC_VIEW) -> VIEW(0).lease_epoch : HEAD.lease_epoch)

/* Symmetry reduction: voters are interchangeable, so they are kept sorted. */
#define SORT_KEY(v) ((((voters[v].applied_index * 4 + voters[v].promise) * 4 + \
  voters[v].previous_promise) * 4 + voters[v].acked) * 2 + voters[v].confirmed)
#define SWAP(a, b, field) \
  scratch = voters[a].field; voters[a].field = voters[b].field; voters[b].field = scratch
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

inline order_pair(a, b) {
  if
  :: SORT_KEY(a) > SORT_KEY(b) ->
     SWAP(a, b, applied_index); SWAP(a, b, promise); SWAP(a, b, previous_promise);
     SWAP(a, b, acked); SWAP(a, b, confirmed)
  :: else
  fi
}

inline sort_voters() {
#ifndef NO_SYMMETRY
  order_pair(0, 1); order_pair(1, 2); order_pair(0, 1);
#endif
  skip
}

inline advance_time() {
  d_step {
    printf("tick\n");
    for (scratch : 0 .. N - 1) {
      DECREMENT(voters[scratch].promise);
      DECREMENT(voters[scratch].previous_promise);
      DECREMENT(voters[scratch].acked)
    }
    DECREMENT(groups[0].session_timer); DECREMENT(groups[1].session_timer);
    DECREMENT(carried_timer); DECREMENT(client_timer);
    sort_voters()
  }
}

/* ---- Voters ---- */

inline renew_lease(v) {
  d_step {
    REQUIRE(ACK_EPOCH, APPLIED(v).lease_epoch == RENEWAL_EPOCH) &&
    REQUIRE(ACK_UNREVOKED, !APPLIED(v).revoked);
    printf("voter %d acknowledges a renewal\n", v);
    voters[v].promise = DURATION;
    voters[v].acked = DURATION;
    sort_voters()
  }
}

inline confirm_revocation(v) {
  d_step {
    !voters[v].confirmed && HEAD.revoked &&
    REQUIRE(CONFIRM_APPLIED, APPLIED(v).revoked && APPLIED(v).lease_epoch == HEAD.lease_epoch) &&
    REQUIRE(CONFIRM_LAPSED, voters[v].promise == 0);
    printf("voter %d confirms the revocation\n", v);
    voters[v].confirmed = 1;
    sort_voters()
  }
}

inline apply_entry(v) {
  d_step {
    voters[v].applied_index < commit_index;
    voters[v].applied_index++;
    printf("voter %d applies entry %d\n", v, voters[v].applied_index);
    if
    :: HAS(TRANSFER_PROMISE) && APPLIED(v).owner == 0 && PREVIOUS(v).owner == 1 ->
       voters[v].promise = DURATION
    :: TERMS && APPLIED(v).lease_epoch != PREVIOUS(v).lease_epoch ->
       voters[v].promise = (HAS(PROMISE_SPANS_EPOCHS) -> voters[v].promise : 0);
       voters[v].previous_promise = voters[v].promise
    :: else
    fi;
    sort_voters()
  }
}

inline promise_every_epoch(v, ticks) {
  voters[v].promise = ticks;
  voters[v].previous_promise = (TERMS -> ticks : 0)
}

inline install_snapshot(v) {
  d_step {
    voters[v].applied_index < commit_index;
    printf("voter %d installs a snapshot at entry %d\n", v, commit_index);
    voters[v].applied_index = commit_index;
    if
    :: HAS(SNAPSHOT_PROMISE) -> promise_every_epoch(v, DURATION)
    :: else
    fi;
    sort_voters()
  }
}

/* The disk reverts to entry 0. A voter that is silent until it has caught up is
 * equivalent to one that catches up at once and is then not scheduled. */
inline restart_voter(v) {
  d_step {
    printf("voter %d restarts from an old disk\n", v);
    voters[v].applied_index = (HAS(RESTART_CATCH_UP) -> commit_index : 0);
    promise_every_epoch(v, (HAS(RESTART_PROMISE) -> DURATION : 0));
    sort_voters()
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
  /* With the guard, the report can no longer apply. Clearing it merges states. */
  surrendered_move_id = (HAS(TRANSFER_MOVE_ID) -> 0 : surrendered_move_id)
}

/* Enabled at any time: safety does not depend on the reports of a lapse. */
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
    REQUIRE(BOTH_TERMS, INTERSECTS(CONFIRM_COUNT, HEAD.previous_quorum));
    append_entry();
    printf("entry %d: expire, with successor %d\n", commit_index, successor);
    HEAD.lease_epoch++;
    HEAD.revoked = 0;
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
    voters[0].confirmed = 0; voters[1].confirmed = 0; voters[2].confirmed = 0;
#endif
    sort_voters()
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
    INTERSECTS(PREVIOUS_LAPSED(0) + PREVIOUS_LAPSED(1) + PREVIOUS_LAPSED(2), HEAD.previous_quorum);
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

inline commit_transfer() {
  d_step {
    CAN_APPEND && HEAD.move_id > 0 && surrendered_move_id > 0 &&
    REQUIRE(TRANSFER_MOVE_ID, surrendered_move_id == HEAD.move_id) &&
    REQUIRE(TRANSFER_UNREVOKED, !HEAD.revoked);
    append_entry();
    HEAD.owner = 1 - HEAD.owner;
    HEAD.namespace_epoch++;
    printf("entry %d: transfer to group %d\n", commit_index, HEAD.owner);
    clear_move()
  }
}

/* ---- Regional groups ---- */

/* A report for a move that has ended is not sent; one that is delayed past the
 * end of its move stands for it. */
inline surrender_namespace(g) {
  d_step {
    VIEW(g).owner == g && VIEW(g).move_id > 0 && VIEW(g).move_id == HEAD.move_id;
    printf("group %d freezes and surrenders for move %d\n", g, VIEW(g).move_id);
    groups[g].frozen = HAS(SURRENDER_FROZEN);
    surrendered_move_id = VIEW(g).move_id
  }
}

/* The deadline outlives a change of lease epoch; single acknowledgements do not. */
inline carry_deadline() {
  do
  :: ACK_COUNT(carried_timer) >= VIEW(0).quorum -> carried_timer++
  :: else -> break
  od;
  voters[0].acked = 0; voters[1].acked = 0; voters[2].acked = 0;
  sort_voters()
}

inline adopt_view(g, index) {
  d_step {
    groups[g].view_index < commit_index;
    printf("group %d adopts the directory at entry %d\n", g, index);
    if
    :: g == 0 && history[index].lease_epoch != VIEW(g).lease_epoch -> carry_deadline()
    :: else
    fi;
    groups[g].frozen = (groups[g].frozen && history[index].move_id == VIEW(g).move_id);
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
    VIEW(g).owner == g && !groups[g].frozen && REQUIRE(REPLY_DEADLINE, LEASE_EXCEEDS(g, 0));
    printf("group %d serves at namespace_epoch %d (session_timer %d, client_timer %d)\n",
           g, VIEW(g).namespace_epoch, groups[g].session_timer, client_timer);
    assert(groups[g].session_timer > 0 || client_timer == 0);
    assert(VIEW(g).namespace_epoch >= max_served_epoch);
    assert(groups[g].takeover_epoch >= max_served_takeover_epoch);
    max_served_epoch = VIEW(g).namespace_epoch;
    max_served_takeover_epoch = groups[g].takeover_epoch;
    groups[g].session_timer = DURATION;
    extend_client_deadline(g)
  }
}

/* Renews the holder's attachment at g after g has frozen or lost the namespace. */
inline renew_stale_attachment(g) {
  d_step {
    !HAS(RENEWAL_SCOPE) && client_group == g && client_timer > 0 && LEASE_EXCEEDS(g, 0) &&
    (VIEW(g).owner != g || groups[g].frozen);
    printf("group %d renews the holder's attachment\n", g);
    extend_client_deadline(g)
  }
}

#define VOTER_ACTIONS(v) :: renew_lease(v) :: confirm_revocation(v) \
  :: apply_entry(v) :: install_snapshot(v) :: restart_voter(v)

#define GROUP_ACTIONS(g) :: serve_request(g) :: renew_stale_attachment(g) \
  :: surrender_namespace(g) :: commit_expire(g) \
  :: adopt_view(g, groups[g].view_index + 1) :: adopt_view(g, commit_index)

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
  :: commit_terms_change()
  :: commit_terms_retirement()
  :: commit_transfer()
  :: commit_move_start()
  :: commit_move_abort()
  GROUP_ACTIONS(0)
  GROUP_ACTIONS(1)
  VOTER_ACTIONS(0)
  VOTER_ACTIONS(1)
  VOTER_ACTIONS(2)
  od
}
