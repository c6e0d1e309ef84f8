/*
 * Two consecutive moves of one table, from group 0 to 1 to 2. Each group and the global leader
 * has either release, and a destination may reboot. See README.md.
 *
 * Property: no group grants the lock before the holder's deadline.
 */

#define REGISTER_AFTER_MOVE     1
#define REGISTER_AFTER_TRANSFER 2
#define FREEZE_LIMIT            3
#define RELEASE_LIMIT           4
#define FREEZE_AFTER_IMPORT     5
#define GUARD(name, condition) (OMIT == name || (condition))

/* In ticks. TTL is a parameter from 1 to DURATION. */
#define DURATION 3
#define MIN_TRANSFER_TTL 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define DECREMENT(timer) timer = MAX(timer - 1, 0)

mtype = { absent, serving, frozen, released, rebooted, registering, emptied };

typedef Group {
  mtype phase = absent;
  bool is_upgraded;
  byte session_timer;  /* 0: the lock is free in its table */
  byte import_timer;   /* MIN_TRANSFER_TTL from the activation of an imported table */
  byte renewal_timer;  /* the latest deadline that a frozen table may give */
  byte history_timer;  /* DURATION from a reboot */
  byte transfer_timer  /* DURATION from the transfer to it */
};

Group groups[3];
bool is_leader_upgraded, is_moving, is_release_reported;
byte owner, validity;
hidden byte i;

#define SELF groups[_pid]
#define NEXT groups[_pid + 1]
#define MIN_TTL_AT(group) (group.is_upgraded -> MAX(TTL, MIN_TRANSFER_TTL) : TTL)
#define HAS_FREEZE_LIMIT (!is_leader_upgraded && OMIT != FREEZE_LIMIT)

active [3] proctype group() {
  if
  :: SELF.is_upgraded = true
  :: skip
  fi;
end:
  do
  :: d_step { /* Grant or renew. */
       SELF.phase == serving || SELF.phase == emptied ->
       assert(SELF.session_timer > 0 || validity == 0);
       SELF.session_timer = MAX(SELF.session_timer, TTL); validity = MAX(validity, TTL)
     }
  :: d_step { /* Freeze. The destination acknowledges the table. */
       _pid < 2 && SELF.phase == serving && NEXT.phase == absent &&
       GUARD(FREEZE_AFTER_IMPORT, NEXT.is_upgraded || SELF.import_timer == 0) ->
       SELF.phase = frozen; SELF.renewal_timer = DURATION; is_moving = true
     }
  :: d_step { /* Release ownership. The source may never learn of the outcome. */
       SELF.phase == frozen ->
       SELF.phase = released; is_release_reported = true;
       i = (OMIT == RELEASE_LIMIT -> MAX(TTL, MIN_TRANSFER_TTL) : MIN_TTL_AT(NEXT));
       SELF.renewal_timer = (HAS_FREEZE_LIMIT -> MIN(SELF.renewal_timer, i) : i)
     }
  :: d_step { /* Only an upgraded source renews in a frozen table. */
       SELF.is_upgraded && (SELF.phase == frozen || SELF.phase == released) ->
       i = (SELF.phase == released || HAS_FREEZE_LIMIT -> MIN(TTL, SELF.renewal_timer) : TTL);
       validity = MAX(validity, i)
     }
  :: d_step { /* Activate the imported table. */
       _pid > 0 && SELF.phase == absent && owner == _pid ->
       SELF.phase = serving; SELF.session_timer = MIN_TTL_AT(SELF); SELF.import_timer = MIN_TRANSFER_TTL * SELF.is_upgraded
     }
  :: d_step { /* Reboot, at any time after the acknowledgement. */
       _pid > 0 && SELF.phase != rebooted && SELF.phase != registering && (owner == _pid || is_moving && owner + 1 == _pid) ->
       SELF.phase = rebooted; SELF.history_timer = DURATION
     }
  :: d_step { /* The global leader proposes the registration of the new history. */
       SELF.phase == rebooted && SELF.history_timer == 0 &&
       (!is_leader_upgraded ||
        GUARD(REGISTER_AFTER_MOVE, !is_moving || owner + 1 != _pid) && GUARD(REGISTER_AFTER_TRANSFER, SELF.transfer_timer == 0)) ->
       SELF.phase = registering
     }
  :: d_step { /* The registration empties the group's table, and aborts its move. */
       SELF.phase == registering && owner == _pid ->
       SELF.phase = emptied; SELF.session_timer = 0; is_moving = false
     }
  od
}

active proctype global_log() {
  if
  :: is_leader_upgraded = true
  :: skip
  fi;
  /* The groups have chosen their releases. */
  timeout -> groups[0].phase = serving;
end:
  do
  :: d_step { /* Transfer. */
       is_moving && is_release_reported ->
       owner++; groups[owner].transfer_timer = DURATION; is_moving = false; is_release_reported = false
     }
  :: d_step { /* Time passes. */
       DECREMENT(validity);
       for (i : 0 .. 2) {
         DECREMENT(groups[i].session_timer); DECREMENT(groups[i].import_timer); DECREMENT(groups[i].renewal_timer);
         DECREMENT(groups[i].history_timer); DECREMENT(groups[i].transfer_timer)
       };
       skip
     }
  od
}
