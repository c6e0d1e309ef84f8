/*
 * One fast namespace with one lock, in two groups, each of which can be the other's secondary. See secondary.md.
 *
 * Properties:
 *   1. No two clients have a valid grant.
 *   2. A read shows the grant of every client that has a valid one.
 *   3. No response shows a token below one already shown, or a grant already shown as ended.
 *   4. An activated copy has a remote waiter if that was last shown as queued, and lacks one that was last shown as absent.
 *
 * Group g and client g are in region g. A request and its response are one step, since delay only shortens a deadline.
 * Directories, chunks, acknowledgements and reports have unbounded delay. Timers count down.
 */

#define COPY_BEFORE_GRANT       1
#define COPY_BEFORE_END         2
#define COPY_BEFORE_QUEUE       3
#define COPY_BEFORE_CANCEL      4
#define LOCAL_DEADLINE_CAP      5
#define CHUNK_ID                6
#define CHUNK_REGISTERED        7
#define COPY_REVISION           8
#define ACKNOWLEDGEMENT_ID      9
#define COMPLETION_ID           10
#define ACTIVATE_COMPLETE       11
#define ACTIVATION_RESIDUAL     12
#define SECONDARY_WAITS         13
#define SECONDARY_OVERRUN       14
#define SHORT_EXPIRY_CLEARED    15
#define TRANSFER_ENDS_SECONDARY 16
#define HISTORY_ENDS_SECONDARY  17
#define DELETION_ENDS_SECONDARY 18
#define DELETE_WAITS_OVERRUN    19
#define MOVE_ENDS_SECONDARY     20
#define MOVE_FULL_TTL           21
#define RESIDUAL_AT_ABORT       22
#define ABORT_AWAITS_OWNER      23
#define NO_GUARD                99
#define GUARD(name, condition) (OMIT == name || (condition))
#define END_SECONDARY(name) secondary_id = (OMIT == name -> secondary_id : 0); is_complete = is_complete && secondary_id != 0

/*
 * TOKENS, TABLES and SECONDARIES bound the grants, the changes of table or policy, and the secondary IDs. TTL is in ticks.
 * EVENTS selects what happens beside takeovers and resumptions.
 */
#define HAS_QUEUE          (EVENTS == 1)
#define HAS_MOVES          (EVENTS == 2 || HAS_PENDING_MOVES)
#define HAS_HISTORIES      (EVENTS == 3)
#define HAS_DELETIONS      (EVENTS == 4) /* and global recoveries */
#define HAS_DELAYED_CHUNKS (EVENTS == 5)
#define HAS_PENDING_MOVES  (EVENTS == 6) /* which give local sessions the overrun, and may be aborted */

#define DURATION 1
#define NONE     2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(timer) timer = MAX(timer - 1, 0)

mtype = { empty_table, copied_table, moved_table, unknown, queued, absent };

typedef Copy { byte id; byte revision; byte holder = NONE; byte token; bool has_waiter };

typedef Group {
  byte lease_timer;
  bool is_lease_expired;   /* The global log has expired the epoch that the group has applied. */
  bool is_unregistered;    /* The group has lost entries, and the directory does not name its new history yet. */
  byte table_id;           /* 0: the group has no table. */
  byte secondary_id;       /* This and the next four are from the applied directory. */
  bool is_suspended, is_majority, has_overrun, has_short_expiry;
  bool is_deleting, extends_local;
  byte holder = NONE;
  byte token;
  bool has_waiter;         /* The client that is not the holder. */
  byte session_timer;      /* During a deletion: the owner's wait. */
  byte revision;           /* Counts the changes to remote sessions under secondary_id. */
  bool is_change_pending;  /* The secondary has not acknowledged revision. */
  mtype shown_waiter = unknown;
  Copy copy
};

/* The directory. table_group has the table, and owns the namespace unless is_suspended is set. */
byte table_group, table_id = 1, secondary_id, secondary_group, residual_timer;
bool is_suspended, is_majority, is_complete, has_overrun;
bool is_moving, awaits_owner; /* The residual validity does not pass until the owner has applied the end of the move. */
mtype table_source = empty_table;

Group groups[2];
Copy chunk, moved;
byte acknowledged_id, acknowledged_revision;
byte deadlines[2], client_tokens[2];
byte token_count, table_count, secondary_count, last_shown_token;
bool is_last_shown_ended;
hidden byte i;

#define SELF groups[_pid]
#define PEER groups[1 - _pid]
#define REMOTE (1 - _pid)
#define IS_OWNER (table_group == _pid && !is_suspended)
#define HAS_TABLE (SELF.table_id != 0 && !SELF.is_deleting)
#define MAY_ANSWER (HAS_TABLE && !SELF.is_suspended && !SELF.is_unregistered && SELF.lease_timer > 0)
#define VALIDITY (SELF.has_overrun && GUARD(LOCAL_DEADLINE_CAP, SELF.holder == REMOTE || SELF.extends_local) -> TTL : SELF.lease_timer)
#define SESSION_TTL (SELF.has_short_expiry && SELF.holder == _pid && (OMIT == MOVE_FULL_TTL || !SELF.extends_local) -> DURATION : TTL)
#define IS_HOLDER_INFORMED (SELF.holder != NONE && client_tokens[SELF.holder] == SELF.token)
#define MAY_SEND(group) (group.table_id != 0 && group.secondary_id != 0 && GUARD(CHUNK_REGISTERED, !group.is_unregistered))

inline clear_copy(target) { target.id = 0; target.revision = 0; target.holder = NONE; target.token = 0; target.has_waiter = false }

/* The state of the sessions that are remote to group number source. */
inline write_copy(target, source) {
  target.id = groups[source].secondary_id; target.revision = groups[source].revision;
  target.holder = (groups[source].holder == source -> NONE : groups[source].holder);
  target.token = (groups[source].holder == source -> 0 : groups[source].token);
  target.has_waiter = groups[source].holder == source && groups[source].has_waiter
}

inline clear_lock() { SELF.holder = NONE; SELF.token = 0; SELF.has_waiter = false; SELF.session_timer = 0; SELF.shown_waiter = unknown }

inline clear_table() {
  clear_lock();
  SELF.table_id = 0; SELF.has_short_expiry = false; SELF.is_deleting = false; SELF.revision = 0; SELF.is_change_pending = false
}

inline record_change(is_remote, guard) {
  if
  :: is_remote && SELF.secondary_id != 0 && !SELF.is_majority ->
     SELF.revision++; SELF.is_change_pending = SELF.is_change_pending || OMIT != guard
  :: else
  fi;
  SELF.shown_waiter = (is_remote -> unknown : SELF.shown_waiter)
}

inline grant_lock(client) {
  token_count++; SELF.holder = client; SELF.token = token_count; SELF.session_timer = SESSION_TTL;
  record_change(SELF.holder == REMOTE, COPY_BEFORE_GRANT)
}

inline check_shown_token() {
  assert(SELF.token > last_shown_token || SELF.token == last_shown_token && !is_last_shown_ended);
  last_shown_token = SELF.token; is_last_shown_ended = false
}

inline start_table(group, source) {
  table_count++; table_group = group; table_id++; table_source = source; is_suspended = false;
  has_overrun = has_overrun && source != empty_table; is_moving = false
}

inline record_lease_end() { residual_timer = MAX(residual_timer, (has_overrun && OMIT != SECONDARY_OVERRUN -> TTL - DURATION : 0)) }

inline apply_directory() {
  SELF.is_lease_expired = false;
  if
  :: table_group != _pid -> clear_table()
  :: table_group == _pid && SELF.table_id != table_id ->
     clear_table(); SELF.table_id = table_id;
     if
     :: table_source == moved_table -> SELF.holder = moved.holder; SELF.token = moved.token; clear_copy(moved)
     :: table_source == copied_table -> SELF.holder = SELF.copy.holder; SELF.token = SELF.copy.token
     :: else
     fi;
     SELF.session_timer = (SELF.holder == NONE -> 0 : (table_source == moved_table -> TTL : (OMIT == ACTIVATION_RESIDUAL -> 0 : residual_timer)))
  :: else
  fi;
  SELF.is_suspended = SELF.table_id != 0 && is_suspended;
  SELF.is_majority = SELF.table_id != 0 && is_majority;
  SELF.has_overrun = SELF.table_id != 0 && has_overrun;
  SELF.extends_local = SELF.has_overrun && is_moving && GUARD(MOVE_ENDS_SECONDARY, secondary_id == 0);
  SELF.has_short_expiry = SELF.has_short_expiry && !(HAS_PENDING_MOVES && residual_timer > 0);
  awaits_owner = awaits_owner && table_group != _pid;
  if
  :: HAS_TABLE && !is_majority && !SELF.has_short_expiry && GUARD(SHORT_EXPIRY_CLEARED, residual_timer == 0) ->
     SELF.has_short_expiry = true; SELF.session_timer = MAX(SELF.session_timer - (TTL - SESSION_TTL), 0)
  :: else
  fi;
  if
  :: SELF.secondary_id != secondary_id || SELF.table_id != 0 -> clear_copy(SELF.copy)
  :: else
  fi;
  if
  :: SELF.secondary_id != secondary_id -> SELF.secondary_id = secondary_id; SELF.revision = 0; SELF.is_change_pending = false
  :: else
  fi
}

active [2] proctype group() {
end:
  do
  :: d_step { apply_directory() }
  :: d_step { SELF.table_id != 0 && !SELF.is_lease_expired && !SELF.is_unregistered -> SELF.lease_timer = DURATION }

  /* Commands commit without a lease. Only responses need one. */
  :: atomic {
       HAS_TABLE && SELF.holder == NONE && token_count < TOKENS ->
       if
       :: d_step { grant_lock(0) }
       :: d_step { grant_lock(1) }
       fi
     }
  :: d_step {
       HAS_QUEUE && HAS_TABLE && SELF.holder != NONE && !SELF.has_waiter && SELF.revision < 2 && token_count < TOKENS ->
       SELF.has_waiter = true; record_change(SELF.holder == _pid, COPY_BEFORE_QUEUE)
     }
  :: d_step { HAS_TABLE && SELF.has_waiter -> SELF.has_waiter = false; record_change(SELF.holder == _pid, COPY_BEFORE_CANCEL) }
  :: d_step { /* The session expires, or its client has given up the grant. */
       HAS_TABLE && SELF.holder != NONE && (SELF.session_timer == 0 || IS_HOLDER_INFORMED && deadlines[SELF.holder] == 0) ->
       record_change(SELF.holder == REMOTE, COPY_BEFORE_END);
       if
       :: SELF.has_waiter -> SELF.has_waiter = false; grant_lock(1 - SELF.holder)
       :: else -> SELF.holder = NONE; SELF.token = 0; SELF.session_timer = 0
       fi
     }
  :: d_step { /* Answer an acquisition. */
       MAY_ANSWER && !SELF.is_change_pending && SELF.holder != NONE && client_tokens[SELF.holder] < SELF.token ->
       assert(deadlines[1 - SELF.holder] == 0);
       check_shown_token();
       client_tokens[SELF.holder] = SELF.token; deadlines[SELF.holder] = VALIDITY; SELF.session_timer = SESSION_TTL
     }
  :: d_step { /* Answer a renewal, which never waits for the secondary. */
       MAY_ANSWER && IS_HOLDER_INFORMED && deadlines[SELF.holder] > 0 ->
       deadlines[SELF.holder] = MAX(deadlines[SELF.holder], VALIDITY); SELF.session_timer = SESSION_TTL
     }
  :: d_step { /* Answer a read. */
       MAY_ANSWER && !SELF.is_change_pending ->
       for (i : 0 .. 1) { assert(deadlines[i] == 0 || client_tokens[i] == SELF.token) }
       if
       :: SELF.holder == NONE -> is_last_shown_ended = true
       :: else -> check_shown_token()
       fi;
       SELF.shown_waiter = (!HAS_QUEUE -> unknown : (SELF.holder == _pid && SELF.has_waiter -> queued : absent))
     }

  /* A copy is empty until its first chunk, which makes it complete. The last chunk that was sent can arrive at any time, and a newer one can overtake it. */
  :: d_step { HAS_DELAYED_CHUNKS && MAY_SEND(SELF) -> write_copy(chunk, _pid) }
  :: d_step {
       SELF.table_id == 0 && SELF.secondary_id != 0 && chunk.id != 0 && GUARD(CHUNK_ID, chunk.id == SELF.secondary_id) &&
       GUARD(COPY_REVISION, SELF.copy.revision <= chunk.revision) ->
       SELF.copy.revision = chunk.revision; SELF.copy.holder = chunk.holder; SELF.copy.token = chunk.token; SELF.copy.has_waiter = chunk.has_waiter;
       SELF.copy.id = SELF.secondary_id
     }
  :: d_step { SELF.table_id == 0 && MAY_SEND(PEER) && PEER.secondary_id == SELF.secondary_id -> write_copy(SELF.copy, 1 - _pid) }
  :: d_step { SELF.copy.id != 0 -> acknowledged_id = SELF.copy.id; acknowledged_revision = SELF.copy.revision }
  :: d_step {
       SELF.is_change_pending && acknowledged_id != 0 && acknowledged_revision >= SELF.revision &&
       GUARD(ACKNOWLEDGEMENT_ID, acknowledged_id == SELF.secondary_id) -> SELF.is_change_pending = false
     }
  :: d_step { /* The group loses entries. Its new history uses their revisions again. */
       HAS_HISTORIES && !SELF.is_unregistered && table_count < TABLES ->
       table_count++; SELF.is_unregistered = true; clear_lock(); clear_copy(SELF.copy)
     }
  :: d_step { /* The owner stops for a forced deletion. */
       HAS_DELETIONS && HAS_TABLE && IS_OWNER && SELF.table_id == table_id && table_count < TABLES ->
       apply_directory(); SELF.is_deleting = true; SELF.session_timer = (SELF.has_overrun && OMIT != DELETE_WAITS_OVERRUN -> TTL : DURATION)
     }

  /* The remaining steps are entries of the global log that concern this group. */
  :: d_step { /* Expiry. */
       IS_OWNER && SELF.lease_timer == 0 -> SELF.is_lease_expired = true; is_suspended = true; record_lease_end();
       is_moving = false; awaits_owner = false;
       if
       :: SELF.is_deleting -> table_group = NONE; END_SECONDARY(NO_GUARD)
       :: else
       fi
     }
  :: d_step { table_group == _pid && is_suspended && SELF.is_suspended && SELF.table_id == table_id -> is_suspended = false }
  :: d_step { /* Activation, whether or not the group is renewing. */
       is_suspended && secondary_id != 0 && secondary_group == _pid && GUARD(ACTIVATE_COMPLETE, is_complete) ->
       assert(PEER.shown_waiter != (SELF.copy.has_waiter -> absent : queued));
       start_table(_pid, copied_table); END_SECONDARY(NO_GUARD)
     }
  :: d_step { is_suspended && residual_timer == 0 && table_count < TABLES -> start_table(_pid, empty_table); END_SECONDARY(NO_GUARD) }
  :: d_step { /* Planned move. */
       HAS_MOVES && !awaits_owner && IS_OWNER && SELF.table_id == table_id && table_count < TABLES ->
       moved.holder = SELF.holder; moved.token = SELF.token; clear_table();
       residual_timer = MAX(residual_timer, (has_overrun -> TTL : DURATION));
       start_table(1 - _pid, moved_table); END_SECONDARY(NO_GUARD)
     }
  :: d_step { /* Change of policy. The owner is frozen until it has applied that. */
       HAS_MOVES && !is_moving && IS_OWNER && SELF.table_id == table_id && table_count < TABLES ->
       residual_timer = MAX(residual_timer, (has_overrun -> TTL : DURATION));
       table_count++; is_majority = !is_majority; has_overrun = !is_majority; END_SECONDARY(TRANSFER_ENDS_SECONDARY);
       apply_directory()
     }
  :: d_step { /* Registration. */
       SELF.is_unregistered && SELF.lease_timer == 0 -> END_SECONDARY(HISTORY_ENDS_SECONDARY);
       if
       :: table_group == _pid -> record_lease_end(); table_group = NONE; is_suspended = true
       :: else
       fi;
       SELF.is_unregistered = false; apply_directory()
     }
  :: d_step { /* The deletion completes, and the name is created again. */
       IS_OWNER && SELF.table_id == table_id && SELF.is_deleting && SELF.session_timer == 0 && residual_timer == 0 ->
       start_table(_pid, empty_table); END_SECONDARY(DELETION_ENDS_SECONDARY)
     }
  :: d_step { /* Every group has applied a barrier round, which then outlasts every deadline. */
       HAS_DELETIONS && table_group == _pid && PEER.table_id == 0 && table_count < TABLES ->
       table_group = NONE; is_suspended = true; residual_timer = TTL; END_SECONDARY(NO_GUARD); apply_directory()
     }
  od
}

active proctype environment() {
end:
  do
  :: d_step {
       residual_timer = (awaits_owner -> residual_timer : MAX(residual_timer - 1, 0));
       for (i : 0 .. 1) { DECREMENT(groups[i].lease_timer); DECREMENT(groups[i].session_timer); DECREMENT(deadlines[i]) }
       skip
     }
  :: d_step { deadlines[0] = 0; deadlines[1] = 0 } /* The holder gives up its grant. */
  :: d_step { !is_suspended -> END_SECONDARY(NO_GUARD) }
  :: d_step { HAS_PENDING_MOVES && has_overrun && !is_suspended && !awaits_owner -> is_moving = true }
  :: d_step { /* Abort. */
       is_moving -> is_moving = false;
       if
       :: secondary_id == 0 && OMIT != RESIDUAL_AT_ABORT -> residual_timer = TTL; awaits_owner = OMIT != ABORT_AWAITS_OWNER
       :: else
       fi
     }
  :: d_step {
       secondary_id != 0 && (groups[secondary_group].copy.id == secondary_id || OMIT == COMPLETION_ID && acknowledged_id != 0) -> is_complete = true
     }
  :: d_step {
       !is_majority && !is_suspended && !is_moving && secondary_count < SECONDARIES && GUARD(SECONDARY_WAITS, residual_timer == 0) ->
       secondary_count++; secondary_id = secondary_count; secondary_group = 1 - table_group; is_complete = false; has_overrun = true
     }
  od
}
