# A delegation duration below the session's TTL.
prefixes:
  sent:
    - {call: {operation: createSession, durationMs: 3600000}, as: session}
    - {result: {}}
    - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
    - &full_ttl {request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 3600000}}, as: full}

vectors:
  - name: A session that was never confirmed reports the rejection of its TTL
    prefix: sent
    steps:
      - &reject {respond: {status: STATUS_INVALID_ARGUMENT, message: session TTL (1h) exceeds the delegation duration (40m)}}
      - &rejected {result: {error: INVALID_ARGUMENT}}
      - &canceled {request: {operation: OPERATION_CANCEL}}
  - name: A session that was confirmed restarts with shorter TTLs, and later tries its own again
    prefix: sent
    steps:
      - &queue {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 600000}}
      - &resync {event: {event: EVENT_RESYNC}}
      - &renewal {request: {operation: OPERATION_RENEW}}
      - &expire {respond: {renewals: [0]}}
      - *full_ttl
      - *reject
      - {request: {operation: OPERATION_ACQUIRE, session_id: "not ${full.session_id}", attach: {ttl_ms: 2880000}}}
      - *reject
      - {request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 2304000}}}
      - *queue
      - *resync
      - *renewal
      - *expire
      - *full_ttl
      - {respond: {status: STATUS_INVALID_ARGUMENT, message: another cause}}
      - *rejected
      - *canceled
  - name: An elector that has been a spare restarts with a shorter TTL
    steps:
      - &start_elector {call: {operation: startElector, paths: ["${ns}/set", a], text: worker, durationMs: 3600000}, as: elector}
      - &poll {request: {operation: OPERATION_POLL_ELECTION_SET}}
      - {respond: {election_set: {assignment: {version: 1}, poll_after_ms: 1}}}
      - {result: {}}
      - *poll
      - &assign {respond: {election_set: {assignment: {version: 2, campaign_indexes: [0]}, poll_after_ms: 600000}}}
      - *full_ttl
      - *reject
      - {request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 2880000}}}
