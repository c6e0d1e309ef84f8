# Calls wait for the end of an outage without polling, and a session that has missed its deadline says so.
prefixes:
  suspended_watch:
    - {call: {operation: watch, paths: ["${ns}/a"]}, as: watch}
    - &succeeds {result: {}}
    - &read {call: {operation: readWatch, target: watch}}
    - &watched {request: {operation: OPERATION_WATCH, name: a}, as: first}
    - {respond: {state: {held: true, token: 5, revision: 5}}}
    - {result: {token: 5}}
    - &rejected {respond: {status: STATUS_UNAVAILABLE, namespace: "${ns}", announces_availability: true}}
    - &no_polls {quiet: 400ms}
  queued:
    - {call: {operation: createSession, durationMs: 3600000}, as: session}
    - *succeeds
    - &acquire {call: {operation: acquire, target: session, paths: ["${ns}/a"]}, as: lock}
    - &acquired {request: {operation: OPERATION_ACQUIRE}, as: first}
    - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 3600000}}
    - {event: {event: EVENT_RESYNC, session_id: "${first.session_id}", incarnation: 7, acquire_id: "${first.acquire_id}"}}
    - &repeated {request: {operation: OPERATION_ACQUIRE, acquire_id: "${first.acquire_id}"}}

vectors:
  - name: Only the event of its namespace resumes a call
    prefix: queued
    steps:
      - *rejected
      - {event: {event: EVENT_AVAILABLE, namespace: other}}
      - *no_polls
      - &available {event: {event: EVENT_AVAILABLE, namespace: "${ns}"}}
      - *repeated
      - {respond: {token: 5, validity_ms: 60000}}
      - {result: {token: 5}, of: lock}
  - name: A rejection that promises no event is retried
    prefix: queued
    steps:
      - {respond: {status: STATUS_UNAVAILABLE, namespace: "${ns}"}}
      - *repeated
  - name: The event resumes a watch
    prefix: suspended_watch
    steps:
      - *available
      - *watched
  - name: A new connection resumes a call
    prefix: suspended_watch
    steps:
      - {disconnect: first}
      - *watched
  - name: A session that ends at its deadline is abandoned
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - *succeeds
      - *acquire
      - *acquired
      - {respond: {token: 5, incarnation: 7, validity_ms: 3000}}
      - {result: {token: 5}}
      - request: {operation: OPERATION_ABANDON_SESSION, namespace: "${ns}", session_id: "${first.session_id}", incarnation: 7}
        after: 1s
