/*
 * A leader answers an ACQUIRE whose request ID its session has passed with the grant that exists. See repetition.md.
 *
 * Two threads of one session ask for one lock, with the acquire IDs 0 and 1, in any mode. A request may be a copy, and a
 * faulty client may send one again under a used ID, at a later time. No deadline may outlast its grant, and no two
 * threads or modes may share one. Ages count up, and deadlines down.
 */

#define COPY_SAME_ACQUISITION 1
#define COPY_SAME_MODE        2
#define COPY_LIVE_SESSION     3
#define COPY_RENEWS           4
#define COPY_RECORDED         5
#define COPY_NOT_EXPIRING     6

#define NONE 2
#define GUARD(name, condition) (OMIT == name || (condition))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)
#define COUNT_UP(age) age = (age < TTL -> age + 1 : TTL)

/* Replicated. An ended session keeps its grant until that is reclaimed, but the lock is free for others. */
byte granted_id = NONE;
bool is_grant_shared, has_ended;
/* The leader. A later one learns recorded_age from the followers. */
byte renewed_age, recorded_age;
bool is_expiring;
/* For each thread: what remains of the deadline that its request in flight would give, and of the one that it has. */
byte request_left[2], holder_left[2];
bool has_request[2], is_request_shared[2], holds_exclusively[2];

inline accept_grant() {
  holder_left[_pid] = MAX(holder_left[_pid], request_left[_pid]); holds_exclusively[_pid] = !is_request_shared[_pid]
}

active [2] proctype thread() {
end:
  do
  :: d_step { has_request[_pid] = true; request_left[_pid] = TTL; is_request_shared[_pid] = true }
  :: d_step { has_request[_pid] = true; request_left[_pid] = TTL; is_request_shared[_pid] = false }
  /* The request has a new ID. Its response may be lost, and the request stays deliverable. */
  :: atomic {
       has_request[_pid] && !has_ended && !is_expiring && granted_id == NONE ->
       granted_id = _pid; is_grant_shared = is_request_shared[_pid]; renewed_age = 0; recorded_age = 0;
       if :: accept_grant() :: skip fi
     }
  /* The session has passed the request's ID. */
  :: d_step {
       has_request[_pid] && granted_id != NONE && GUARD(COPY_SAME_ACQUISITION, granted_id == _pid) &&
       GUARD(COPY_SAME_MODE, is_grant_shared == is_request_shared[_pid]) && GUARD(COPY_LIVE_SESSION, !has_ended) ->
       renewed_age = (OMIT == COPY_RENEWS -> renewed_age : 0); recorded_age = (OMIT == COPY_RECORDED -> recorded_age : 0);
       if
       :: GUARD(COPY_NOT_EXPIRING, !is_expiring) -> accept_grant()
       :: else
       fi
     }
  /* The thread gives the grant up, and takes no further response, before it sends the release. */
  :: d_step { granted_id == _pid -> holder_left[_pid] = 0; has_request[_pid] = false; granted_id = NONE }
  :: assert(holder_left[_pid] == 0 || granted_id == _pid && !has_ended && !(holds_exclusively[_pid] && is_grant_shared))
  od
}

active proctype leader() {
end:
  do
  :: d_step { renewed_age == TTL && !has_ended -> is_expiring = true }
  :: d_step { is_expiring -> has_ended = true; is_expiring = false }
  /* A new leader takes over, and the proposed expiry is lost. */
  :: d_step { renewed_age = recorded_age; is_expiring = false }
  :: d_step {
       COUNT_UP(renewed_age); COUNT_UP(recorded_age);
       COUNT_DOWN(request_left[0]); COUNT_DOWN(request_left[1]); COUNT_DOWN(holder_left[0]); COUNT_DOWN(holder_left[1])
     }
  od
}
