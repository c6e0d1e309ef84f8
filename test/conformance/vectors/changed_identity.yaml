# A new connection has another identity, as after a fallback from a host agent to a gateway.
prefixes:
  queued:
    - {call: {operation: startElector, paths: ["${ns}/set", a, b], text: worker, durationMs: 600000}, as: elector}
    - &poll {request: {operation: OPERATION_POLL_ELECTION_SET}}
    - {respond: {election_set: {assignment: {version: 1, campaign_indexes: [0]}, poll_after_ms: 500}}}
    - {result: {}}
    - {request: {operation: OPERATION_ACQUIRE, name: set/a}, as: first}
    - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 600000}}
    - *poll

vectors:
  - name: An elector polls again after the rejection of its namespace session
    prefix: queued
    steps:
      - &reject {respond: {status: STATUS_PERMISSION_DENIED, message: session 0000000000000001 was opened by another identity}}
      - {request: {operation: OPERATION_POLL_ELECTION_SET, election_set: {leaving: null}}}
  - name: Acquisitions restart on a new namespace session
    prefix: queued
    steps:
      - {respond: {election_set: {assignment: {version: 2, campaign_indexes: [0, 1]}, poll_after_ms: 600000}}}
      - {request: {operation: OPERATION_ACQUIRE, name: set/b, incarnation: 7}}
      - *reject
      - &restart {request: {operation: OPERATION_ACQUIRE, session_id: "not ${first.session_id}", incarnation: null}}
      - *restart
