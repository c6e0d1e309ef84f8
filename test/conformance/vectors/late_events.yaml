# An event that stays in the socket buffer of a stopped process until the deadline has passed.
vectors:
  - name: A late grant event is not delivered, and the acquisition restarts in a new session
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}, as: lock}
      - {request: {operation: OPERATION_ACQUIRE}, as: first}
      - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 8000}}
      - {call: {operation: get, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_GET}}
      - {respond: {state: {}}}
      - {result: {}}
      - event: {event: EVENT_GRANTED, session_id: "${first.session_id}", incarnation: 7, acquire_id: "${first.acquire_id}", token: 5, notification_count: 1}
        pause: 8s
      - {request: {operation: OPERATION_ACQUIRE, session_id: "not ${first.session_id}", incarnation: null}}
      - {respond: {token: 6, incarnation: 8, validity_ms: 60000}}
      - {result: {token: 6}, of: lock}
