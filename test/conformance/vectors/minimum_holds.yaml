# The service enforces a minimum hold, so a client only passes it on.
prefixes:
  created:
    - {call: {operation: createSession, durationMs: 3600000}, as: session}
    - {result: {}}

vectors:
  - name: Each transmission has the minimum hold, and the release does not wait for it
    prefix: created
    steps:
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"], durationMs: 86400000}, as: lock}
      - &request {request: {operation: OPERATION_ACQUIRE, min_hold_ms: 86400000}}
      - {respond: {status: STATUS_RETRY}}
      - *request
      - {respond: {status: STATUS_SESSION_EXPIRED}}
      - *request
      - {respond: {token: 5, incarnation: 7, validity_ms: 60000}}
      - {result: {token: 5}}
      - {call: {operation: release, target: lock}}
      - {request: {operation: OPERATION_RELEASE, token: 5, min_hold_ms: null}}
      - {respond: {validity_ms: 60000}}
      - {result: {}}
  - name: A try fails during a minimum hold
    prefix: created
    steps:
      - {call: {operation: tryAcquire, target: session, paths: ["${ns}/a"], durationMs: 1500}}
      - {request: {operation: OPERATION_ACQUIRE, min_hold_ms: 1500}}
      - respond: {status: STATUS_LOCKED, reason: ERROR_REASON_MINIMUM_HOLD, retry_after_ms: 900, incarnation: 7, validity_ms: 60000}
      - {result: {error: LOCKED}}
      - {quiet: 100ms}
  - name: A cancellation has no minimum hold
    prefix: created
    steps:
      - {call: {operation: tryAcquire, target: session, paths: ["${ns}/a"], durationMs: 1500}}
      - {request: {operation: OPERATION_ACQUIRE}}
      - {respond: {status: STATUS_UNAVAILABLE}}
      - {result: {error: UNAVAILABLE}}
      - {request: {operation: OPERATION_CANCEL, min_hold_ms: null}}
  - name: A close waits for the cancellation of an acquisition with a minimum hold
    prefix: created
    steps:
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"], durationMs: 1500}, as: lock}
      - {request: {operation: OPERATION_ACQUIRE}, as: first}
      - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 60000}}
      - {quiet: 100ms}
      - {call: {operation: closeSession, target: session}, as: close}
      - &cancellation {request: {operation: OPERATION_CANCEL, acquire_id: "${first.acquire_id}"}}
      - {result: {error: CLOSED}, of: lock}
      - {respond: {status: STATUS_RETRY}}
      - *cancellation
      - {quiet: 100ms, pending: close}
      - {respond: {validity_ms: 60000}}
      - {request: {operation: OPERATION_CLOSE_SESSION}}
      - {respond: {}}
      - {result: {}, of: close}
  - name: A close waits for no cancellation at an owner that was never reached
    prefix: created
    steps:
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"], durationMs: 1500}}
      - {request: {operation: OPERATION_ACQUIRE}}
      - {call: {operation: closeSession, target: session}, as: close}
      - {request: {operation: OPERATION_CANCEL}}
      - {respond: {status: STATUS_UNAVAILABLE}}
      - {result: {}, of: close}
      - {request: {operation: OPERATION_CANCEL}}
      - {respond: {incarnation: 7, validity_ms: 60000}}
      - {request: {operation: OPERATION_CLOSE_SESSION}}
      - {respond: {}}
  - name: A minimum hold outside its range is not sent
    prefix: created
    steps:
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"], durationMs: 86400001}}
      - &invalid {result: {error: INVALID_ARGUMENT}}
      - {call: {operation: tryAcquire, target: session, paths: ["${ns}/a"], durationMs: -1}}
      - *invalid
      - {quiet: 100ms}
