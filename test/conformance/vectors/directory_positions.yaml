# Each attach has the latest directory position of its connection, so that a takeover rejects a delayed one.
prefixes:
  sent:
    - {faults: {}}
    - &restart {restart: []}
    - &create_session {call: {operation: createSession, durationMs: 3600000}, as: session}
    - &succeeds {result: {}}
    - &acquire {call: {operation: acquire, target: session, paths: ["${ns}/a"]}, as: lock}
    - request: {operation: OPERATION_ACQUIRE, attach: {directory_log_id: "18446744073709551615", directory_index: 100}}
      gateway: 0
      as: first

vectors:
  - name: RETRY with a position makes the attach repeat that position
    prefix: sent
    steps:
      - &outdated {respond: {status: STATUS_RETRY, directory_log_id: 8, directory_index: 50}}
      - &repeated
        request:
          operation: OPERATION_ACQUIRE
          session_id: "${first.session_id}"
          attach: {nonce: "${first.attach.nonce}", directory_log_id: 8, directory_index: 50}
      - {respond: {token: 5, incarnation: 7, validity_ms: 60000}}
      - {result: {token: 5}}
  - name: A response without a position keeps the latest one
    prefix: sent
    steps:
      - *outdated
      - *repeated
      - {sleep: 300ms} # The client sends a PING meanwhile.
      - {respond: {status: STATUS_RETRY}}
      - *repeated
  - name: A new connection replaces the position
    prefix: sent
    steps:
      - *outdated
      - *repeated
      - {disconnect: first}
      - {request: {operation: OPERATION_ACQUIRE, attach: {directory_index: 101}}, gateway: 1}
  - name: A gateway that reports no position gets none
    prefix: sent
    steps:
      - {faults: {1: previous-release}}
      - {disconnect: first}
      - request: {operation: OPERATION_ACQUIRE, attach: {ttl_ms: 3600000, directory_log_id: null, directory_index: null}}
        gateway: 1
