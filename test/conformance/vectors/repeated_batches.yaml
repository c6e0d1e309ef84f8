# The response to an ACQUIRE that a gateway has sent to two successive leaders.
vectors:
  - name: A grant without a validity lasts until the session's deadline
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE}}
      - {respond: {token: 5, incarnation: 7, validity_ms: 3600000}}
      - {result: {token: 5}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/b"]}, as: second}
      - {request: {operation: OPERATION_ACQUIRE, incarnation: 7}}
      - {respond: {token: 6}}
      - {result: {token: 6}}
      - {quiet: 200ms}
      - {call: {operation: release, target: second}}
      - {request: {operation: OPERATION_RELEASE, token: 6}}
      - {respond: {validity_ms: 3600000}}
      - {result: {}}
