# Changes of an elector's list.
prefixes:
  leading:
    - {call: {operation: startElector, paths: ["${ns}/set", a, b], text: worker, durationMs: 600000}, as: elector}
    - {request: {operation: OPERATION_POLL_ELECTION_SET}, as: poll}
    - {respond: {election_set: {assignment: {version: 1, campaign_indexes: [0]}, poll_after_ms: 600000}}}
    - &succeeds {result: {}}
    - {request: {operation: OPERATION_ACQUIRE, name: set/a}}
    - {respond: {token: 5, incarnation: 7, validity_ms: 60000}}
    - {call: {operation: readTerm, target: elector}, as: term}
    - *succeeds
    - {call: {operation: waitForEnd, target: term}, as: end}
    - &polled {request: {operation: OPERATION_POLL_ELECTION_SET}}

vectors:
  - name: A rejected change keeps the terms, and restores the accepted list
    prefix: leading
    steps:
      - {call: {operation: setElections, target: elector, paths: [c]}}
      - {<<: *polled, as: change}
      - {respond: {status: STATUS_FAILED_PRECONDITION}}
      - {result: {error: FAILED_PRECONDITION}}
      - request:
          operation: OPERATION_POLL_ELECTION_SET
          election_set: {member_id: "not ${change.election_set.member_id}", elections_digest: "${poll.election_set.elections_digest}"}
      - &no_assignment {respond: {election_set: {poll_after_ms: 600000}}}
      - {quiet: 200ms, pending: end}
  - name: A standby stays queued until the new list has an assignment
    prefix: leading
    steps:
      - {respond: {election_set: {assignment: {version: 2, campaign_indexes: [0, 1]}, poll_after_ms: 600000}}}
      - {request: {operation: OPERATION_ACQUIRE, name: set/b}}
      - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 60000}}
      - {call: {operation: setElections, target: elector, paths: [b, c]}}
      - *polled
      - *no_assignment
      - *succeeds
      - {result: {error: HANDOVER}, of: end}
      - {quiet: 200ms}
