# The time between the end of a revoked term's work and its saved deadline.
prefixes:
  revoked:
    - {call: {operation: startElector, paths: ["${ns}/set", a], text: worker, durationMs: 600000}, as: elector}
    - &poll {request: {operation: OPERATION_POLL_ELECTION_SET}}
    - {respond: {election_set: {assignment: {version: 1, campaign_indexes: [0]}, poll_after_ms: 600000}}}
    - {result: {}}
    - {request: {operation: OPERATION_ACQUIRE, name: set/a}}
    - {respond: {token: 5, incarnation: 7, validity_ms: 9000}}
    - {call: {operation: readTerm, target: elector}, as: term}
    - {result: {token: 5, text: a}}
    - *poll
    - {respond: {election_set: {assignment: {version: 2, revoked_tokens: [5]}, poll_after_ms: 1}}}
    - {call: {operation: waitForEnd, target: term}}
    - {result: {error: LOCK_LOST}}
    - {call: {operation: finishTerm, target: term}}
    - {sleep: 500ms}
    - *poll
    - {respond: {election_set: {poll_after_ms: 1}}}
    - *poll

vectors:
  - name: An elector that stops releases the grant only at its saved deadline
    prefix: revoked
    steps:
      - {respond: {status: STATUS_PERMISSION_DENIED}}
      - {quiet: 2s}
      - &renewal {request: {operation: OPERATION_RENEW}}
      - &renew {respond: {renewals: [1], validity_ms: 600000}}
      - {quiet: 2s}
      - {sleep: 4s}
      - {request: {operation: OPERATION_RELEASE, token: 5}}
      - {request: {operation: OPERATION_CLOSE_SESSION}}
  - name: The release names a successor that was chosen after the work had stopped
    prefix: revoked
    steps:
      - {respond: {election_set: {assignment: {version: 3, revoked_tokens: [5], handovers: [{index: 0, successor: next}]}, poll_after_ms: 600000}}}
      - {quiet: 2s}
      - *renewal
      - *renew
      - {quiet: 2s}
      - {sleep: 4s}
      - {event: {event: EVENT_RESYNC}}
      - *poll
      - {respond: {election_set: {poll_after_ms: 600000}}}
      - {request: {operation: OPERATION_RELEASE, token: 5, successor: next}}
