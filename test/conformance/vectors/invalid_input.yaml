# Invalid arguments leave no request that is repeated for ever.
prefixes:
  held:
    - {call: {operation: createSession, durationMs: 3600000}, as: session}
    - &succeeds {result: {}}
    - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}, as: lock}
    - {request: {operation: OPERATION_ACQUIRE}}
    - {respond: {token: 5, incarnation: 7, validity_ms: 60000}}
    - *succeeds

vectors:
  - name: Names whose CANCEL would be rejected are not sent
    prefix: held
    steps:
      - {call: {operation: acquire, target: session, paths: ["${ns}/b\n"]}}
      - &invalid {result: {error: INVALID_ARGUMENT}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/b", "${ns}/c\x9f"]}}
      - *invalid
      - {call: {operation: acquire, target: session, paths: ["${ns}/"]}}
      - *invalid
      - {call: {operation: acquire, target: session, paths: ["${ns}/b", "${ns}/b"]}}
      - *invalid
      - {quiet: 200ms}
