/*
 * The revocation of one grant whose session stays alive and whose work hangs, or stops at any time. See README.md.
 *
 * Two parties rely on deadlines: the work, which reads the session's from its elector, and
 * a resource, which validates the token at the group's leader. Timers count down.
 */

#define REVOCATION_ENDS_GRANT        1
#define REVOCATION_WAITS             2
#define REVOCATION_ENDS_VALIDITY     3
#define REVOCATION_OUTLASTS_VALIDITY 4
#define REVOCATION_INHERITS_VALIDITY 5
#define REVOCATION_RETAINS_GRANT     6
#define REVOCATION_LOGS_FINAL_END    7

#ifndef OMIT
#define OMIT 0
#endif
#ifndef TTL
#define TTL 3
#endif
#define GUARD(name, condition) (OMIT == name || (condition))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

/* Replicated. */
bool is_held = true, is_revoked, is_retained, has_logged_end;
/* The logged end of the validities, by the log's clock, which may be slow. */
byte logged_wait;
/* The leader. A session that it renews lasts for TTL, even if the reply is lost. */
byte session_left = TTL, validation_wait;
bool has_planned;
/* The next leader. Its wait stays at TTL until it has applied the revocation. */
byte follower_wait = TTL;
/* The elector. */
byte deadline_left = TTL, release_wait;
bool is_told;
/* Messages, which stay deliverable forever. */
bool has_sent_revocation, has_sent_release;
/* The deadlines that were given out. */
byte work_left, resource_left;

active proctype system() {
  do
  :: atomic {
       if :: COUNT_DOWN(logged_wait) :: logged_wait = logged_wait fi;
       COUNT_DOWN(session_left); COUNT_DOWN(validation_wait); COUNT_DOWN(deadline_left);
       COUNT_DOWN(release_wait); COUNT_DOWN(work_left); COUNT_DOWN(resource_left);
       COUNT_DOWN(follower_wait); follower_wait = (is_revoked -> follower_wait : TTL)
     }
  :: d_step {
       !has_logged_end && GUARD(REVOCATION_LOGS_FINAL_END, is_revoked) -> has_logged_end = true; logged_wait = validation_wait
     }
  :: d_step { has_logged_end && logged_wait < validation_wait -> validation_wait = logged_wait }
  :: follower_wait = TTL /* It lags, restarts or imports the table. */
  :: d_step { session_left > 0 -> session_left = TTL }
  :: d_step { deadline_left > 0 -> session_left = TTL; deadline_left = TTL }
  :: d_step { is_held && !is_retained && GUARD(REVOCATION_ENDS_GRANT, !is_told) -> work_left = deadline_left }
  :: d_step { is_held && GUARD(REVOCATION_ENDS_VALIDITY, !is_revoked) -> resource_left = session_left; validation_wait = TTL }
  :: d_step { is_revoked = true; has_planned = true }
  :: d_step { has_planned = false; validation_wait = (OMIT == REVOCATION_INHERITS_VALIDITY -> 0 : follower_wait) } /* A new leader. */
  :: d_step { has_planned && GUARD(REVOCATION_OUTLASTS_VALIDITY, validation_wait == 0) -> has_sent_revocation = true }
  :: d_step { has_sent_revocation && !is_told -> is_told = true; release_wait = deadline_left }
  :: d_step { is_told && GUARD(REVOCATION_WAITS, release_wait == 0) -> has_sent_release = true }
  :: d_step { is_revoked -> work_left = 0; is_retained = true } /* The work stops, and the elector releases at once. */
  :: d_step {
       has_sent_release || session_left == 0 || is_retained && GUARD(REVOCATION_RETAINS_GRANT, validation_wait == 0) ->
       is_held = false; assert(work_left == 0 && resource_left == 0)
     }
  od
}
