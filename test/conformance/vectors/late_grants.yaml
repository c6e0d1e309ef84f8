# A grant whose response has used up most of its validity.
vectors:
  - name: A grant with less than a fifth of its validity left is requested again
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE}, as: first}
      - {sleep: 4100ms}
      - {respond: {token: 5, incarnation: 7, validity_ms: 5000}}
      - {request: {operation: OPERATION_ACQUIRE, acquire_id: "${first.acquire_id}"}}
