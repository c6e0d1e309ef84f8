/*
 * The residual validity of one `long.` namespace in two groups: takeovers, resumptions, moves, changes of the
 * maximum TTL, deletion and re-creation, new histories, and recoveries at either format. See residual.md.
 *
 * Property: no group grants the lock before the previous holder's deadline. Timers count down.
 */

#define RESIDUAL_BLOCKS_OWNER  1
#define RESIDUAL_AT_TAKEOVER   2
#define RESIDUAL_AT_HISTORY    3
#define RESIDUAL_AT_TRANSFER   4
#define RESIDUAL_AT_UPGRADE    5
#define RESIDUAL_AT_RECOVERY   6
#define RESIDUAL_AT_CREATION   7
#define RESIDUAL_NEVER_FALLS   8
#define RESIDUAL_BLOCKS_DELETE 9
#define DELETE_WAITS_MAX_TTL   10
#define DELETE_WAITS_RESIDUAL  11
#define VALIDITY_LIMIT         12
#define RESUME_SAME_HISTORY    13
#define RESUME_LAST_OWNER      14
#define OLD_FORMAT_WAITS       15
#define OLD_FORMAT_CREATION    16
#define OLD_FORMAT_UPGRADE     17
#define SOURCE_BLOCKS_EXPIRY   18
#define SOURCE_BLOCKS_RESIDUAL 19
#define SOURCE_BLOCKS_MOVE     20
#define SOURCE_APPLIED         21
#define SOURCE_END_FULL_TTL    22
#define SOURCE_END_VALIDITY    23
#define SOURCE_END_OVERRUN     24
#define FROZEN_RENEWAL_RECORDED 25
#define GUARD(name, condition) (OMIT == name || (condition))
#define UNLESS_OMITTED(name, value) (OMIT == name -> 0 : (value))

/*
 * MAX_TTL is in ticks. DELETIONS enables those, and REBOOTS and RECOVERIES the loss of a regional and of the global log.
 * With OPEN_RENEWALS, a source renews until it has the outcome.
 */
#define DURATION 1
#define NONE     2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define DECREMENT(timer) timer = MAX(timer - 1, 0)
#define LIMIT(is_long) (is_long -> MAX_TTL : DURATION)
#define OVERRUN(is_long) (LIMIT(is_long) - DURATION)
#define RAISE(name, value) \
  residual = (OMIT == RESIDUAL_NEVER_FALLS -> (value) : MAX(residual, UNLESS_OMITTED(name, value)))
#define HAS_RESIDUAL (residual > 0 || source != NONE && OMIT != SOURCE_BLOCKS_RESIDUAL)

mtype = { absent, serving, released, deleting, rebooted, kept, dropped, emptied, imported };

typedef Group {
  mtype phase = absent;
  mtype update = kept;  /* what the next applied directory does to the table */
  bool is_long;         /* the applied maximum TTL */
  bool has_expired;     /* the applied lease epoch has expired */
  bool awaits_source, has_holder, has_reported_table;
  bool is_current;      /* the table's holder is the latest one */
  byte lease, session;
  byte timer            /* of the renewals after an ownership release, of a deletion, or of a new history */
};

Group groups[2];
byte validity, ttl = DURATION;

/* The directory. */
byte owner = 0, suspended = NONE, source = NONE, residual, prefix_residual;
bool is_created = true, is_long, is_moving, is_deleting, has_moved_holder, is_source_long;
bool is_recovering, is_old_format, has_recovery_mark;
byte recovery_timer, promise_timer;

#define SELF groups[_pid]
#define OTHER groups[1 - _pid]
#define GET_VALIDITY (OMIT == VALIDITY_LIMIT -> ttl : MIN(ttl, SELF.lease + OVERRUN(SELF.is_long)))

inline drop_table(group) {
  group.phase = absent; group.has_holder = false; group.is_current = false; group.awaits_source = false;
  group.is_long = false; group.session = 0; group.timer = 0
}

/* The owner has lost its lease or its table. */
inline clear_owner() {
  owner = NONE; is_moving = false;
  if
  :: is_deleting && GUARD(RESIDUAL_BLOCKS_DELETE, !HAS_RESIDUAL) -> delete_namespace()
  :: else
  fi
}

inline delete_namespace() {
  is_created = false; is_deleting = false; is_long = false; owner = NONE; suspended = NONE; source = NONE; is_source_long = false; residual = 0;
  groups[0].update = dropped; groups[1].update = dropped
}

active [2] proctype group() {
end:
  do
  :: d_step { SELF.phase != rebooted && !SELF.has_expired -> SELF.lease = DURATION }
  :: d_step { /* Grant. */
       SELF.phase == serving && SELF.lease > 0 && !SELF.has_holder ->
       assert(validity == 0);
       ttl = LIMIT(SELF.is_long); validity = GET_VALIDITY;
       SELF.has_holder = true; SELF.session = ttl; SELF.is_current = true; OTHER.is_current = false
     }
  :: d_step { /* Renew. */
       SELF.phase == serving && SELF.lease > 0 && SELF.has_holder && SELF.is_current && validity > 0 ->
       SELF.session = ttl; validity = MAX(validity, GET_VALIDITY)
     }
  :: d_step { /* Renew after the ownership release. */
       SELF.phase == released && SELF.lease > 0 && SELF.has_holder && SELF.is_current && validity > 0 ->
       SELF.session = (OMIT == FROZEN_RENEWAL_RECORDED -> SELF.session : ttl);
       validity = MAX(validity, MIN(GET_VALIDITY, (OPEN_RENEWALS && !is_old_format -> MAX_TTL : SELF.timer)))
     }
  :: d_step { /* Expire the session. */
       SELF.phase == serving && SELF.has_holder && SELF.session == 0 && GUARD(SOURCE_BLOCKS_EXPIRY, !SELF.awaits_source) ->
       SELF.has_holder = false
     }
  :: d_step { /* Release ownership. */
       SELF.phase == serving && SELF.update == kept && owner == _pid && is_moving && !SELF.has_expired ->
       SELF.phase = released; SELF.timer = MIN(ttl, LIMIT(SELF.is_long))
     }
  :: d_step { /* Freeze for a deletion. */
       SELF.phase == serving && SELF.update == kept && owner == _pid && is_deleting ->
       SELF.phase = deleting; SELF.timer = MAX(DURATION, UNLESS_OMITTED(DELETE_WAITS_MAX_TTL, LIMIT(SELF.is_long)))
     }
  :: d_step { /* Report that no holder is left. */
       SELF.phase == deleting && owner == _pid && SELF.update == kept && is_deleting &&
       (!SELF.has_holder || SELF.timer == 0 && GUARD(DELETE_WAITS_RESIDUAL, !HAS_RESIDUAL)) ->
       delete_namespace()
     }
  :: d_step { /* Apply the directory. */
       SELF.phase != rebooted ->
       if
       :: SELF.update == imported ->
          drop_table(SELF); SELF.phase = serving; SELF.has_holder = has_moved_holder; SELF.session = ttl * SELF.has_holder;
          SELF.is_current = has_moved_holder; has_moved_holder = false
       :: SELF.update == dropped || SELF.update == emptied -> drop_table(SELF)
       :: else
       fi;
       if
       :: owner == _pid && SELF.phase == absent -> SELF.phase = serving
       :: SELF.phase == released && !is_moving -> SELF.phase = serving; SELF.timer = 0
       :: else
       fi;
       if
       :: SELF.awaits_source && source == NONE && OMIT != SOURCE_END_FULL_TTL -> SELF.session = ttl * SELF.has_holder
       :: else
       fi;
       SELF.awaits_source = SELF.phase != absent && source != NONE;
       SELF.update = kept; SELF.is_long = SELF.phase != absent && is_long;
       /* A suspended table gets no lease. */
       SELF.has_expired = suspended == _pid;
       SELF.has_reported_table = SELF.has_reported_table || suspended == _pid && SELF.phase != absent
     }
  :: d_step { REBOOTS && SELF.phase != rebooted -> drop_table(SELF); SELF.phase = rebooted; SELF.timer = DURATION }

  /* The remaining steps are entries of the global log. */

  :: d_step { /* Register a new history. */
       SELF.phase == rebooted && SELF.timer == 0 && promise_timer == 0 ->
       SELF.phase = absent; SELF.update = dropped; is_moving = false;
       suspended = (suspended == _pid && OMIT != RESUME_SAME_HISTORY -> NONE : suspended);
       if
       :: owner == _pid -> RAISE(RESIDUAL_AT_HISTORY, OVERRUN(is_long)); clear_owner()
       :: else
       fi
     }
  :: d_step { /* Expire the lease. */
       SELF.lease == 0 && promise_timer == 0 && (owner == _pid || source == _pid) ->
       SELF.has_expired = true;
       if
       :: source == _pid -> RAISE(SOURCE_END_OVERRUN, OVERRUN(is_source_long)); source = NONE; is_source_long = false
       :: else
       fi;
       if
       :: owner == _pid ->
          RAISE(RESIDUAL_AT_TAKEOVER, OVERRUN(is_long));
          if
          :: HAS_RESIDUAL && !is_deleting -> suspended = _pid
          :: else -> SELF.update = dropped
          fi;
          clear_owner()
       :: else
       fi
     }
  :: d_step { /* Resume. The report may be late. */
       SELF.has_reported_table && is_created && !is_deleting && !is_recovering && owner == NONE && GUARD(RESUME_LAST_OWNER, suspended == _pid) ->
       owner = _pid; suspended = NONE; SELF.has_reported_table = false
     }
  :: d_step { /* Assign an empty table. */
       is_created && !is_deleting && !is_recovering && owner == NONE && GUARD(RESIDUAL_BLOCKS_OWNER, !HAS_RESIDUAL) ->
       owner = _pid; suspended = NONE; SELF.update = emptied; OTHER.update = dropped
     }
  :: atomic { /* Transfer, with either maximum TTL. */
       owner == _pid && is_moving && SELF.phase == released && SELF.update == kept && GUARD(SOURCE_BLOCKS_MOVE, source == NONE) ->
       if
       :: is_old_format -> promise_timer = DURATION
       :: else -> RAISE(RESIDUAL_AT_TRANSFER, LIMIT(is_long)); source = (OPEN_RENEWALS -> _pid : NONE); is_source_long = OPEN_RENEWALS && is_long
       fi;
       owner = 1 - _pid; is_moving = false; has_moved_holder = SELF.has_holder; SELF.update = dropped; OTHER.update = imported;
       if
       :: is_long = false
       :: !is_old_format -> is_long = true
       fi
     }
  :: d_step { /* Confirm that the source has the outcome. */
       source == _pid && GUARD(SOURCE_APPLIED, SELF.phase != released) && SELF.phase != rebooted ->
       RAISE(SOURCE_END_VALIDITY, LIMIT(is_source_long)); source = NONE; is_source_long = false
     }
  od
}

active proctype global_log() {
end:
  do
  :: d_step { owner != NONE && !is_moving && !is_deleting -> is_moving = true }
  :: d_step { is_moving -> is_moving = false }
  :: d_step { DELETIONS && is_created && !is_moving && !is_deleting && !is_recovering -> is_deleting = true }
  :: d_step { is_deleting && owner == NONE && !is_recovering -> clear_owner() }
  :: atomic { /* Create. */
       !is_created && !is_recovering && GUARD(OLD_FORMAT_CREATION, !has_recovery_mark) ->
       is_created = true; RAISE(RESIDUAL_AT_CREATION, prefix_residual);
       if
       :: is_long = false
       :: !is_old_format -> is_long = true
       fi
     }
  :: atomic { /* A restored log, which knows at most the name, has the report of every group. */
       RECOVERIES ->
       d_step {
         delete_namespace(); drop_table(groups[0]); drop_table(groups[1]);
         is_moving = false; has_moved_holder = false; has_recovery_mark = false; prefix_residual = 0; promise_timer = 0;
         is_recovering = true; recovery_timer = MAX_TTL
       };
       if :: is_created = true :: skip fi;
       if :: is_old_format = true :: is_old_format = false fi
     }
  :: d_step { /* Finish the recovery, one DURATION or more after the last report. */
       is_recovering && recovery_timer <= MAX_TTL - DURATION &&
       GUARD(OLD_FORMAT_WAITS, !is_old_format || !is_created || recovery_timer == 0) ->
       is_recovering = false; recovery_timer = 0;
       if
       :: is_old_format -> has_recovery_mark = true
       :: else -> prefix_residual = MAX_TTL - DURATION; RAISE(RESIDUAL_AT_RECOVERY, (is_created -> prefix_residual : 0))
       fi
     }
  :: d_step { /* Upgrade, which ends the guards of the earlier format. */
       is_old_format && groups[0].phase != released && groups[1].phase != released ->
       is_old_format = false; promise_timer = 0; RAISE(RESIDUAL_AT_UPGRADE, (owner != NONE -> DURATION : 0));
       prefix_residual = (has_recovery_mark -> UNLESS_OMITTED(OLD_FORMAT_UPGRADE, MAX_TTL - DURATION) : 0); has_recovery_mark = false
     }
  :: d_step { /* Time passes. */
       DECREMENT(validity); DECREMENT(prefix_residual); DECREMENT(recovery_timer); DECREMENT(promise_timer);
       DECREMENT(residual);
       DECREMENT(groups[0].lease); DECREMENT(groups[0].session); DECREMENT(groups[0].timer);
       DECREMENT(groups[1].lease); DECREMENT(groups[1].session); DECREMENT(groups[1].timer)
     }
  od
}
