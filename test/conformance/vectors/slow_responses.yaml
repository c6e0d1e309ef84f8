# A response that is slow while its gateway answers PING.
vectors:
  - name: No second transmission supersedes a slow response
    steps:
      - {call: {operation: get, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_GET}}
      - {quiet: 4s}
      - {respond: {status: STATUS_PERMISSION_DENIED}}
      - {result: {error: PERMISSION_DENIED}}
