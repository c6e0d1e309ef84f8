# The member of an election set. With poll_after_ms of 10 minutes, a client polls only when a rule asks for it.
prefixes:
  leading:
    - &start {call: {operation: startElector, paths: ["${ns}/set", b, a], text: worker, durationMs: 600000}, as: elector}
    - &first_poll
      request:
        operation: OPERATION_POLL_ELECTION_SET
        name: set
        election_set: {label: worker, weight: 1, elections_digest: j7IO9jztQUX8Lpg//ll9Hc/zkVTDvyHw+p3eagxQ/ck=, elections: null, session_id: null}
      as: poll
    - &assign {respond: {election_set: {assignment: {version: 1, campaign_indexes: [0]}, poll_after_ms: 600000}}}
    - &succeeds {result: {}}
    - &campaigned {request: {operation: OPERATION_ACQUIRE, name: set/a, wait: true}, as: first}
    - &grant {respond: {token: 5, incarnation: 7, validity_ms: 60000}}
    - &read_term {call: {operation: readTerm, target: elector}, as: term}
    - &leads {result: {token: 5, text: a}}
    - &reported
      request:
        operation: OPERATION_POLL_ELECTION_SET
        election_set: {leader_count: 1, assignment_version: 1, session_id: "${first.session_id}"}
      as: report

vectors:
  - name: The list is sent in byte order once needs_elections repeats
    steps:
      - {call: {operation: startElector, paths: ["${ns}/set", "🔒", "ﬁ", a, a], text: worker, durationMs: 600000}}
      - &without_list {request: {operation: OPERATION_POLL_ELECTION_SET, election_set: {elections: null}}}
      - &needs_list {respond: {election_set: {needs_elections: true}}}
      - *without_list
      - *needs_list
      - {request: {operation: OPERATION_POLL_ELECTION_SET, election_set: {elections: [a, "ﬁ", "🔒"]}}}
  - name: A campaign that is no longer assigned is canceled
    steps:
      - *start
      - *first_poll
      - *assign
      - *campaigned
      - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 60000}}
      - {event: {event: EVENT_ASSIGNMENT_CHANGED, session_id: "${poll.election_set.member_id}"}}
      - *without_list
      - &unassign {respond: {election_set: {assignment: {version: 2}, poll_after_ms: 600000}}}
      - {request: {operation: OPERATION_CANCEL, acquire_id: "${first.acquire_id}"}}
  - name: Work that has started continues without an assignment
    prefix: leading
    steps:
      - {call: {operation: waitForEnd, target: term}, as: end}
      - *unassign
      - {quiet: 200ms, pending: end}
  - name: A handover keeps the grant until the work has stopped
    prefix: leading
    steps:
      - &hand_over {respond: {election_set: {assignment: {version: 2, handovers: [{index: 0, successor: next}]}, poll_after_ms: 600000}}}
      - &wait_for_end {call: {operation: waitForEnd, target: term}}
      - &handover {result: {error: HANDOVER}}
      - &quiet {quiet: 200ms}
      - &get_remaining {call: {operation: getRemaining, target: term}}
      - {result: {durationMs: from 1 to 60000}}
      - &finish {call: {operation: finishTerm, target: term}}
      - &handed_over {request: {operation: OPERATION_RELEASE, name: set/a, token: 5, successor: next}}
  - name: Work that ends unasked is released and declined
    prefix: leading
    steps:
      - *finish
      - &released {request: {operation: OPERATION_RELEASE, name: set/a, token: 5, successor: null}}
      - &unchanged {respond: {election_set: {poll_after_ms: 600000}}, to: report}
      - {request: {operation: OPERATION_POLL_ELECTION_SET, election_set: {leader_count: null, declined_indexes: [0]}}}
  - name: An election whose work outlives its grant is declined, and has no second campaign
    prefix: leading
    steps:
      - {respond: {election_set: {assignment: {version: 2, campaign_indexes: [0, 1]}, poll_after_ms: 600000}}}
      - &other_campaign {request: {operation: OPERATION_ACQUIRE, name: set/b}}
      - {respond: {status: STATUS_SESSION_EXPIRED}}
      - *other_campaign
      - *wait_for_end
      - &lost {result: {error: LOCK_LOST}}
      - &resync {event: {event: EVENT_RESYNC}}
      - {request: {operation: OPERATION_POLL_ELECTION_SET, election_set: {declined_indexes: [0]}}, as: report}
      - *unchanged
      - *quiet
  - name: A revoked grant whose work has stopped is released at its saved deadline
    steps:
      - *start
      - *first_poll
      - *assign
      - *succeeds
      - *campaigned
      - &short_grant {respond: {token: 5, incarnation: 7, validity_ms: 9000}}
      - *read_term
      - *leads
      - *reported
      - &revoke {respond: {election_set: {assignment: {version: 2, revoked_tokens: [5]}, poll_after_ms: 600000}}}
      - *wait_for_end
      - *lost
      - *get_remaining
      - {result: {durationMs: 0}}
      - *finish
      - {quiet: 3s}
      - {request: {operation: OPERATION_RENEW}}
      - {respond: {renewals: [1], validity_ms: 600000}}
      - &any_poll {request: {operation: OPERATION_POLL_ELECTION_SET}, as: report}
      - *unchanged
      - {quiet: 2s}
      - {sleep: 4s}
      - *resync
      - *any_poll
      - *unchanged
      - *released
  - name: A revoked grant whose work continues is released at its saved deadline
    steps:
      - *start
      - *first_poll
      - *assign
      - *succeeds
      - *campaigned
      - *short_grant
      - *read_term
      - *leads
      - *reported
      - *revoke
      - {quiet: 3s}
      - {request: {operation: OPERATION_RENEW}}
      - {respond: {renewals: [1], validity_ms: 600000}}
      - *resync
      - *any_poll
      - *unchanged
      - {quiet: 2s}
      - {sleep: 4s}
      - *resync
      - *any_poll
      - *unchanged
      - *released
  - name: A change of the list raises member_id, and stops the work of a removed election
    prefix: leading
    steps:
      - {call: {operation: setElections, target: elector, paths: [b]}}
      - request:
          operation: OPERATION_POLL_ELECTION_SET
          election_set: {member_id: "not ${poll.election_set.member_id}", assignment_version: null}
      - {<<: *assign, to: report}
      - *unassign
      - *succeeds
      - *wait_for_end
      - *handover
      - *quiet
      - *finish
      - *released
  - name: FAILED_PRECONDITION leaves the terms running
    prefix: leading
    steps:
      - {call: {operation: waitForEnd, target: term}, as: end}
      - {respond: {status: STATUS_FAILED_PRECONDITION}}
      - {<<: *reported, after: 900ms}
      - {quiet: 10ms, pending: end}
  - name: A shutdown hands over, and then closes the session
    prefix: leading
    steps:
      - *unchanged
      - &close {call: {operation: closeElector, target: elector}, as: close}
      - &leaving {request: {operation: OPERATION_POLL_ELECTION_SET, election_set: {leaving: true}}}
      - *hand_over
      - *wait_for_end
      - *handover
      - *finish
      - *handed_over
      - &accept {respond: {validity_ms: 60000}}
      - *leaving
      - *unassign
      - {request: {operation: OPERATION_CLOSE_SESSION}}
      - *accept
      - {result: {}, of: close}
  - name: At the shutdown timeout, work that still runs keeps its session open
    steps:
      - {call: {operation: startElector, paths: ["${ns}/set", b, a], text: worker, durationMs: 5000}, as: elector}
      - *first_poll
      - *assign
      - *succeeds
      - *campaigned
      - *grant
      - *read_term
      - *leads
      - *close
      - &renewal {request: {operation: OPERATION_RENEW}}
      - &renew {respond: {renewals: [1], validity_ms: 5000}}
      - *renewal
      - *renew
      - *renewal
      - *renew
      - {result: {error: SHUTDOWN_TIMEOUT}}
      - *quiet
