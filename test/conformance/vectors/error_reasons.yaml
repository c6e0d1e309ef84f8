# A reason decides what a rejection means, whatever its message says.
prefixes:
  queued:
    - {call: {operation: createSession, durationMs: 3600000}, as: session}
    - {result: {}}
    - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
    - {request: {operation: OPERATION_ACQUIRE}, as: first}
    - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 600000}}
    - {event: {event: EVENT_RESYNC, session_id: "${first.session_id}", incarnation: 7, acquire_id: "${first.acquire_id}"}}
    - {request: {operation: OPERATION_ACQUIRE, incarnation: 7}}

vectors:
  - name: FOREIGN_SESSION restarts the acquisition, and TTL_TOO_LONG reduces its TTL
    prefix: queued
    steps:
      - {respond: {status: STATUS_PERMISSION_DENIED, reason: ERROR_REASON_FOREIGN_SESSION, message: any text}}
      - {request: {operation: OPERATION_ACQUIRE, session_id: "not ${first.session_id}", attach: {ttl_ms: 3600000}}}
      - {respond: {status: STATUS_INVALID_ARGUMENT, reason: ERROR_REASON_TTL_TOO_LONG, message: any text}}
      - {request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 2880000}}}
  - name: TTL_TOO_LONG reduces the TTL to the reported maximum
    prefix: queued
    steps:
      - {respond: {status: STATUS_SESSION_EXPIRED}}
      - {request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 3600000}}}
      - {respond: {status: STATUS_INVALID_ARGUMENT, reason: ERROR_REASON_TTL_TOO_LONG, max_ttl_ms: 15000}}
      - {request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 15000}}}
  - name: The message of a rejection with an unknown reason is not read
    prefix: queued
    steps:
      - {respond: {status: STATUS_PERMISSION_DENIED, reason: 1000, message: was opened by another identity}}
      - {result: {error: PERMISSION_DENIED}}
      - {request: {operation: OPERATION_CANCEL}}
