/*
 * A client abandons its session, and a leader ignores a late renewal. See README.md.
 *
 * No lock may be free while its holder or a resource that has validated its token has a deadline. The session
 * expires by TTL until the residual validity of an earlier owner has ended, and then by LEAST_TTL, which bounds
 * each validity of this owner. A slow clock prolongs a deadline by ALLOWANCE. Ages count up, and other timers down.
 */

#define ABANDONMENT_AT_DEADLINE       1
#define ABANDONMENT_LEAD              2
#define ABANDONMENT_LEAST_TTL         3
#define ABANDONMENT_INCARNATION       4
#define ABANDONMENT_KEEPS_VALIDATIONS 5
#define ABANDONMENT_ENDS_VALIDATIONS  6
#define ABANDONMENT_NEW_LEADER        7
#define ABANDONMENT_ENDS_SESSION      8
#define LATE_RENEWAL_NO_VALIDITY      9

#ifndef OMIT
#define OMIT 0
#endif
#ifndef TTL
#define TTL 4
#endif
#ifndef LEAST_TTL
#define LEAST_TTL 3
#endif
#ifndef ALLOWANCE
#define ALLOWANCE 0
#endif
#define LEAD 1
#define MAX_AGE (TTL + ALLOWANCE)
#define GUARD(name, condition) (OMIT == name || (condition))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)
#define COUNT_UP(age) age = MIN(age + 1, MAX_AGE)
#define EXPIRY_TTL (has_residual -> TTL : LEAST_TTL)

mtype = { NONE, SENT, ANSWERED };

/* The client. renewal_left is what remains of the deadline that the renewal in flight would give. */
mtype renewal = NONE;
byte holder_left = MAX_AGE, renewal_left, resource_left;
bool has_reported;
/* The leader. A later one learns recorded_age from the followers. */
byte renewed_age, recorded_age, validated_age, residual_left = MAX_AGE;
bool has_residual = true, has_shared, is_abandoned;

inline abandon_session() {
  renewed_age = MAX(renewed_age, MIN(
    (OMIT == ABANDONMENT_LEAST_TTL -> EXPIRY_TTL : LEAST_TTL) - (OMIT == ABANDONMENT_LEAD -> 0 : LEAD),
    (OMIT == ABANDONMENT_KEEPS_VALIDATIONS -> MAX_AGE : validated_age)));
  is_abandoned = true
}

active proctype system() {
  do
  :: d_step { renewal == NONE && !has_reported -> renewal = SENT; renewal_left = LEAST_TTL }
  :: d_step { renewal == NONE && !has_reported -> renewal = SENT; renewal_left = LEAST_TTL + ALLOWANCE }
  :: d_step { renewal = NONE; renewal_left = 0 }
  :: d_step {
       renewal == SENT && !is_abandoned && renewed_age <= EXPIRY_TTL ->
       renewal = ANSWERED; renewed_age = 0; recorded_age = 0; has_shared = true
     }
  :: d_step {
       renewal == SENT && renewed_age > EXPIRY_TTL ->
       renewal = ANSWERED; renewal_left = (OMIT == LATE_RENEWAL_NO_VALIDITY -> renewal_left : 0)
     }
  :: d_step {
       renewal == ANSWERED && holder_left > 0 && GUARD(ABANDONMENT_ENDS_SESSION, !has_reported) ->
       holder_left = MAX(holder_left, renewal_left); renewal = NONE; renewal_left = 0
     }
  /* The application keeps its deadline while it stops. The report may arrive at any later time, and repeatedly. */
  :: d_step { GUARD(ABANDONMENT_AT_DEADLINE, holder_left <= LEAD) -> has_reported = true }
  :: d_step { has_reported -> abandon_session() }
  /* The report of an earlier session with the same ID arrives. */
  :: d_step { OMIT == ABANDONMENT_INCARNATION -> abandon_session() }
  :: d_step {
       has_shared && recorded_age < LEAST_TTL && GUARD(ABANDONMENT_ENDS_VALIDATIONS, !is_abandoned) ->
       validated_age = 0; resource_left = MAX(resource_left, LEAST_TTL - recorded_age + ALLOWANCE)
     }
  /* A new leader takes over. */
  :: d_step {
       renewed_age = recorded_age; has_shared = false; is_abandoned = false;
       validated_age = (OMIT == ABANDONMENT_NEW_LEADER -> MAX_AGE : 0)
     }
  :: d_step { residual_left == 0 -> has_residual = false }
  :: renewed_age >= EXPIRY_TTL + ALLOWANCE -> assert(holder_left == 0 && resource_left == 0); break
  :: d_step {
       COUNT_DOWN(holder_left); COUNT_DOWN(renewal_left); COUNT_DOWN(resource_left); COUNT_DOWN(residual_left);
       COUNT_UP(renewed_age); COUNT_UP(recorded_age); COUNT_UP(validated_age)
     }
  od
}
