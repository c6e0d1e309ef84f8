/*
 * Two consecutive moves of one table, from group 0 to 1 to 2. A destination may reboot. See README.md.
 *
 * Property: no group grants the lock before the holder's deadline.
 */

#define REGISTER_AFTER_MOVE     1
#define REGISTER_AFTER_TRANSFER 2
#define RELEASE_LIMIT           3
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
  byte session_timer;  /* 0: the lock is free in its table */
  byte renewal_timer;  /* the latest deadline that a frozen table may give */
  byte history_timer;  /* DURATION from a reboot */
  byte transfer_timer  /* DURATION from the transfer to it */
};

Group groups[3];
bool is_moving, is_release_reported;
byte owner, validity;
hidden byte i;

#define SELF groups[_pid]
#define NEXT groups[_pid + 1]

active [3] proctype group() {
end:
  do
  :: d_step { /* Grant or renew. */
       SELF.phase == serving || SELF.phase == emptied ->
       assert(SELF.session_timer > 0 || validity == 0);
       SELF.session_timer = MAX(SELF.session_timer, TTL); validity = MAX(validity, TTL)
     }
  :: d_step { /* Freeze. The destination acknowledges the table. */
       _pid < 2 && SELF.phase == serving && NEXT.phase == absent ->
       SELF.phase = frozen; is_moving = true
     }
  :: d_step { /* Release ownership. The source may never learn of the outcome. */
       SELF.phase == frozen ->
       SELF.phase = released; is_release_reported = true;
       SELF.renewal_timer = MAX(TTL, MIN_TRANSFER_TTL)
     }
  :: d_step { /* Renew in a frozen table. */
       SELF.phase == frozen || SELF.phase == released ->
       i = (SELF.phase == released && OMIT != RELEASE_LIMIT -> MIN(TTL, SELF.renewal_timer) : TTL);
       validity = MAX(validity, i)
     }
  :: d_step { /* Activate the imported table. */
       _pid > 0 && SELF.phase == absent && owner == _pid ->
       SELF.phase = serving; SELF.session_timer = MAX(TTL, MIN_TRANSFER_TTL)
     }
  :: d_step { /* Reboot, at any time after the acknowledgement. */
       _pid > 0 && SELF.phase != rebooted && SELF.phase != registering && (owner == _pid || is_moving && owner + 1 == _pid) ->
       SELF.phase = rebooted; SELF.history_timer = DURATION
     }
  :: d_step { /* The global leader proposes the registration of the new history. */
       SELF.phase == rebooted && SELF.history_timer == 0 &&
       GUARD(REGISTER_AFTER_MOVE, !is_moving || owner + 1 != _pid) && GUARD(REGISTER_AFTER_TRANSFER, SELF.transfer_timer == 0) ->
       SELF.phase = registering
     }
  :: d_step { /* The registration empties the group's table, and aborts its move. */
       SELF.phase == registering && owner == _pid ->
       SELF.phase = emptied; SELF.session_timer = 0; is_moving = false
     }
  od
}

active proctype global_log() {
  groups[0].phase = serving;
end:
  do
  :: d_step { /* Transfer. */
       is_moving && is_release_reported ->
       owner++; groups[owner].transfer_timer = DURATION; is_moving = false; is_release_reported = false
     }
  :: d_step { /* Time passes. */
       DECREMENT(validity);
       for (i : 0 .. 2) {
         DECREMENT(groups[i].session_timer); DECREMENT(groups[i].renewal_timer);
         DECREMENT(groups[i].history_timer); DECREMENT(groups[i].transfer_timer)
       };
       skip
     }
  od
}
