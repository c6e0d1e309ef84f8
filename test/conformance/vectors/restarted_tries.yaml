# An acquisition whose namespace session reaches its deadline.
vectors:
  - name: A try that outlasts its namespace session is canceled there before it restarts
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: tryAcquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE}, as: first}
      - {sleep: 200ms}
      - {respond: {token: 5, incarnation: 7, validity_ms: 200}}
      - &canceled
        request:
          operation: OPERATION_CANCEL
          name: a
          session_id: "${first.session_id}"
          incarnation: 7
          acquire_id: "${first.acquire_id}"
          existing_only: true
      - {respond: {status: STATUS_RETRY}}
      - *canceled
      - {respond: {}}
      - {request: {operation: OPERATION_ACQUIRE, session_id: "not ${first.session_id}", incarnation: null, existing_only: null}}
      - {respond: {token: 9, incarnation: 8, validity_ms: 60000}}
      - {result: {token: 9}}
  - name: A queued acquisition whose repetition is unanswered is canceled before it restarts
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE}, as: first}
      - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 4000}}
      - {event: {event: EVENT_RESYNC, session_id: "${first.session_id}", incarnation: 7, acquire_id: "${first.acquire_id}"}}
      - {request: {operation: OPERATION_ACQUIRE, incarnation: 7}}
      - *canceled
      - {respond: {}}
      - {request: {operation: OPERATION_ACQUIRE, session_id: "not ${first.session_id}"}}
      - {respond: {token: 9, incarnation: 8, validity_ms: 60000}}
      - {result: {token: 9}}
  - name: A waiting acquisition names no real incarnation to cancel on a namespace session that has lost other locks
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/b"]}, as: waiter}
      - {request: {operation: OPERATION_ACQUIRE, name: b}, as: first}
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE, name: a}}
      - {respond: {token: 5, incarnation: 7, validity_ms: 4000}}
      - {result: {token: 5}}
      - request:
          operation: OPERATION_CANCEL
          session_id: "${first.session_id}"
          incarnation: 9223372036854775807
          acquire_id: "${first.acquire_id}"
          existing_only: true
      - {respond: {status: STATUS_SESSION_EXPIRED}}
      - {request: {operation: OPERATION_ACQUIRE, name: b, session_id: "not ${first.session_id}"}}
      - {respond: {token: 9, incarnation: 8, validity_ms: 60000}}
      - {result: {token: 9}, of: waiter}
