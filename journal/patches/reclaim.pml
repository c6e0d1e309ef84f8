/*
 * A holder reclaims its grant in a new era, before its deadline. See ../bugs/locks-dropped-after-reboots.md.
 * spin -DIS_OLD_ERA_ENDED=1 -DHAS_FORCED_RELEASE=0 -run reclaim.pml
 */

#define TTL 2
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

/* holder_left is on the holder's clock, and session_left in the old era's table. */
byte holder_left = TTL, session_left = TTL;
bool is_old_era_running = true, has_new_era, is_granted_again, is_forced;

active proctype system() {
  do
  :: d_step { is_old_era_running && holder_left > 0 && !is_forced -> holder_left = TTL; session_left = TTL }
  :: d_step { HAS_FORCED_RELEASE && is_old_era_running -> is_forced = true }
  :: d_step { is_old_era_running && session_left == 0 -> is_granted_again = true }
  /* The new era has lost any entry. */
  :: d_step { !has_new_era -> has_new_era = true; is_old_era_running = !IS_OLD_ERA_ENDED }
  :: d_step { has_new_era && holder_left > 0 -> holder_left = TTL; assert(!is_forced) }
  :: d_step { COUNT_DOWN(holder_left); COUNT_DOWN(session_left); assert(holder_left == 0 || !is_granted_again) }
  od
}
