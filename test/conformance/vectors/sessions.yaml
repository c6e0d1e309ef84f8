# Acquisitions, retries, namespace sessions, deadlines, waiting and releases.
# With a TTL of an hour, a client renews only when a rule asks for it.
prefixes:
  sent:
    - &create_session {call: {operation: createSession, durationMs: 3600000, text: worker}, as: session}
    - &succeeds {result: {}}
    - &acquire {call: {operation: acquire, target: session, paths: ["${ns}/a"]}, as: lock}
    - &first_request
      request: {operation: OPERATION_ACQUIRE, name: a, wait: true, incarnation: null, attach: {ttl_ms: 3600000, label: worker}}
      as: first
  held:
    - *create_session
    - *succeeds
    - *acquire
    - *first_request
    - &grant {respond: {token: 9007199254740993, incarnation: 7, validity_ms: 60000}}
    - &granted {result: {token: 9007199254740993}, of: lock}
  queued:
    - *create_session
    - *succeeds
    - *acquire
    - *first_request
    - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 600000}}

vectors:
  - name: RETRY repeats the acquisition under a new request ID
    prefix: sent
    steps:
      - &retry {respond: {status: STATUS_RETRY}}
      - &repeated {request: {operation: OPERATION_ACQUIRE, session_id: "${first.session_id}", acquire_id: "${first.acquire_id}"}}
      - *grant
      - *granted
  - name: An empty event is ignored
    prefix: sent
    steps:
      - {event: {event: EVENT_UNSPECIFIED}}
      - *grant
      - *granted
  - name: The response to a superseded transmission is ignored
    prefix: sent
    steps:
      - *retry
      - *repeated
      - {respond: {token: 1, incarnation: 7, validity_ms: 60000}, to: first}
      - *grant
      - *granted
  - name: LOCKED is definite for all transmissions
    steps:
      - *create_session
      - *succeeds
      - {call: {operation: tryAcquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE, wait: null}, as: first}
      - *retry
      - *repeated
      - {respond: {status: STATUS_LOCKED, incarnation: 7, validity_ms: 60000}}
      - {result: {error: LOCKED}}
      - &quiet {quiet: 100ms}
  - name: UNAVAILABLE is not definite
    prefix: sent
    steps:
      - &unavailable {respond: {status: STATUS_UNAVAILABLE}}
      - {result: {error: UNAVAILABLE}}
      - &canceled {request: {operation: OPERATION_CANCEL, name: a, session_id: "${first.session_id}", acquire_id: "${first.acquire_id}"}}
  - name: INVALID_ARGUMENT is not definite
    prefix: sent
    steps:
      - {respond: {status: STATUS_INVALID_ARGUMENT}}
      - {result: {error: INVALID_ARGUMENT}}
      - *canceled
  - name: Another rejection is definite for the only transmission
    prefix: sent
    steps:
      - {respond: {status: STATUS_PERMISSION_DENIED}}
      - {result: {error: PERMISSION_DENIED}}
      - *quiet
  - name: Another rejection is not definite for an earlier transmission
    prefix: sent
    steps:
      - *retry
      - *repeated
      - {respond: {status: STATUS_NOT_FOUND}}
      - {result: {error: NOT_FOUND}}
      - *canceled
  - name: RESOURCE_EXHAUSTED is not definite for an earlier transmission
    prefix: sent
    steps:
      - *retry
      - *repeated
      - {respond: {status: STATUS_RESOURCE_EXHAUSTED}}
      - {result: {error: RESOURCE_EXHAUSTED}}
      - *canceled
  - name: After RESOURCE_EXHAUSTED the client rejects new acquisitions itself
    prefix: sent
    steps:
      - {respond: {status: STATUS_RESOURCE_EXHAUSTED, retry_after_ms: 60000}}
      - {result: {error: RESOURCE_EXHAUSTED}}
      - *acquire
      - {result: {error: RESOURCE_EXHAUSTED}}
      - *quiet
  - name: An abandoned acquisition is canceled until that is answered
    prefix: queued
    steps:
      - {call: {operation: cancel, target: lock}}
      - {result: {error: CANCELED}, of: lock}
      - *canceled
      - *unavailable
      - *canceled
      - &accept {respond: {validity_ms: 60000}}
      - *quiet

  - name: A confirmed namespace session sends its incarnation instead of attach
    prefix: held
    steps:
      - &acquire_other {call: {operation: acquire, target: session, paths: ["${ns}/b"]}, as: other}
      - &other_request {request: {operation: OPERATION_ACQUIRE, name: b, session_id: "${first.session_id}", incarnation: 7, attach: null}}
  - name: SESSION_EXPIRED ends the grants without a release, and restarts the acquisitions
    prefix: held
    steps:
      - *acquire_other
      - *other_request
      - {respond: {status: STATUS_SESSION_EXPIRED}}
      - &restarted {request: {operation: OPERATION_ACQUIRE, session_id: "not ${first.session_id}", incarnation: null, attach: {label: worker}}}
      - &wait_for_end {call: {operation: waitForEnd, target: lock}}
      - &lost {result: {error: LOCK_LOST}}
      - &release {call: {operation: release, target: lock}, as: release}
      - *lost
      - *quiet
  - name: A higher incarnation ends the namespace session
    prefix: held
    steps:
      - *acquire_other
      - *other_request
      - {respond: {token: 5, incarnation: "18446744073709551615", validity_ms: 60000}}
      - *restarted
      - *wait_for_end
      - *lost
  - name: A lower incarnation is a reason to send the command again
    prefix: sent
    steps:
      - *acquire_other
      - {request: {operation: OPERATION_ACQUIRE, name: b, attach: {nonce: "${first.attach.nonce}"}}}
      - {<<: *grant, to: first}
      - {respond: {token: 5, incarnation: 6, validity_ms: 60000}}
      - *other_request
      - {respond: {token: 6, validity_ms: 60000}}
      - {result: {token: 6}}

  - name: The deadline counts from the send time
    prefix: sent
    steps:
      - {sleep: 500ms}
      - *grant
      - *granted
      - &get_remaining {call: {operation: getRemaining, target: lock}}
      - {result: {durationMs: from 10000 to 59500}}
  - name: The TTL bounds a response's validity
    prefix: sent
    steps:
      - {respond: {token: 5, incarnation: 7, validity_ms: 4294967295}}
      - {result: {token: 5}}
      - *get_remaining
      - {result: {durationMs: from 10000 to 3600000}}
  - name: A shorter validity does not move the deadline back
    prefix: held
    steps:
      - *acquire_other
      - *other_request
      - {respond: {token: 6, validity_ms: 1}}
      - {result: {token: 6}}
      - *get_remaining
      - {result: {durationMs: from 10000 to 60000}}
  - name: A grant whose validity has elapsed on arrival is not delivered
    prefix: sent
    steps:
      - {sleep: 200ms}
      - {respond: {token: 5, incarnation: 7, validity_ms: 200}}
      - *canceled
      - {respond: {}}
      - *restarted
      - *grant
      - *granted
  - name: A renewal counts from its send time
    prefix: held
    steps:
      - {disconnect: first}
      - &renewal {request: {operation: OPERATION_RENEW, session_ids: ["${first.session_id}"], incarnations: [7]}}
      - {sleep: 500ms}
      - {respond: {renewals: [1], validity_ms: 120000}}
      - {call: {operation: get, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_GET}}
      - {respond: {state: {}}}
      - *succeeds
      - *get_remaining
      - {result: {durationMs: from 60001 to 119500}}
  - name: A renewal of 0 ends the namespace session
    prefix: queued
    steps:
      - &resync {event: {event: EVENT_RESYNC}}
      - *renewal
      - {respond: {renewals: [0], validity_ms: 60000}}
      - *restarted
  - name: A renewal with sessions_lost ends the namespace session
    prefix: queued
    steps:
      - *resync
      - *renewal
      - &sessions_lost {respond: {status: STATUS_UNAVAILABLE, sessions_lost: true}}
      - *restarted

  - name: A grant event does not extend the deadline
    prefix: queued
    steps:
      - event: &grant_event
          event: EVENT_GRANTED
          session_id: "${first.session_id}"
          incarnation: 7
          acquire_id: "${first.acquire_id}"
          token: 9007199254740993
          notification_count: 1
          validity_ms: 3000000
      - *granted
      - *get_remaining
      - {result: {durationMs: from 10000 to 600000}}
  - name: A grant event before confirmation repeats the acquisition
    prefix: sent
    steps:
      - {event: *grant_event}
      - *repeated
      - &still_waiting {quiet: 100ms, pending: lock}
      - *grant
      - *granted
  - name: A grant event of a lower incarnation is ignored
    prefix: queued
    steps:
      - {event: {<<: *grant_event, incarnation: 6}}
      - *still_waiting
  - name: A grant event of a higher incarnation ends the namespace session
    prefix: queued
    steps:
      - {event: {<<: *grant_event, incarnation: 8}}
      - *restarted
      - *still_waiting
  - name: A gap in the events' notification counts repeats the waiters
    prefix: queued
    steps:
      - {event: {<<: *grant_event, acquire_id: 999999, notification_count: 2}}
      - *repeated
  - name: The offers of a frame are answered once, and before the waiters of its gap are repeated
    prefix: queued
    steps:
      - *acquire_other
      - {request: {operation: OPERATION_ACQUIRE, name: b}, as: second}
      - {call: {operation: acquire, target: session, paths: ["${ns}/c"]}}
      - {request: {operation: OPERATION_ACQUIRE, name: c}, as: third}
      - events:
          - {<<: *grant_event, event: EVENT_RESYNC, token: 0, acquire_id: "${third.acquire_id}", notification_count: 5}
          - {<<: *grant_event, event: EVENT_RESYNC, token: 0, acquire_id: "${second.acquire_id}", notification_count: 6}
      - {request: {operation: OPERATION_ACQUIRE, name: c}}
      - *other_request
      - *repeated
      - *quiet
  - name: A gap that a renewal shows repeats the waiters
    prefix: queued
    steps:
      - *resync
      - *renewal
      - {respond: {renewals: [2], validity_ms: 60000}}
      - *repeated
  - name: A probe repeats its waiter, which then waits through an outage but not through sessions_lost
    prefix: queued
    steps:
      - {event: {<<: *grant_event, event: EVENT_RESYNC, token: 0}}
      - *repeated
      - *unavailable
      - *repeated
      - *sessions_lost
      - {result: {error: UNAVAILABLE}}
  - name: A new connection repeats the waiters
    prefix: queued
    steps:
      - *still_waiting
      - {disconnect: first}
      - *repeated

  - name: A grant ends before its release is answered, and the release is retried
    prefix: held
    steps:
      - *release
      - &released {request: {operation: OPERATION_RELEASE, name: a, token: 9007199254740993, successor: null}}
      - *get_remaining
      - {result: {durationMs: 0}}
      - {respond: {status: STATUS_UNAVAILABLE, retry_after_ms: 400}}
      - {<<: *released, after: 200ms}
      - *accept
      - *quiet
  - name: A rejected release is repeated after the next successful renewal
    prefix: held
    steps:
      - *acquire_other
      - *other_request
      - {respond: {status: STATUS_QUEUED, validity_ms: 60000}}
      - *release
      - *released
      - {respond: {status: STATUS_NOT_FOUND}}
      - {result: {error: NOT_FOUND}}
      - *quiet
      - *resync
      - *renewal
      - {respond: {renewals: [1], validity_ms: 60000}}
      - *released
  - name: A close ends a grant, and frees its lock only after the stop timeout
    prefix: held
    steps:
      - {call: {operation: closeSession, target: session}}
      - {request: {operation: OPERATION_CLOSE_SESSION, session_id: "${first.session_id}", incarnation: 7}, after: 450ms}
      - *wait_for_end
      - {result: {error: CLOSED}}
  - name: NOT_HELD for a proclamation ends the grant
    prefix: held
    steps:
      - {call: {operation: proclaim, target: lock, text: abc}}
      - {request: {operation: OPERATION_PROCLAIM, name: a, token: 9007199254740993, value: YWJj}}
      - {respond: {status: STATUS_NOT_HELD, validity_ms: 60000}}
      - *wait_for_end
      - *lost
