# The repetition of many waiters after a lost event.
vectors:
  - name: A gap repeats 32 of 33 waiters, and the other after the answer to the last of those
    steps: [
      {call: {operation: createSession, durationMs: 3600000}, as: session},
      {result: {}},
      &add {call: {operation: acquire, target: session, paths: ["${ns}/a"]}},
      {request: {operation: OPERATION_ACQUIRE}, as: first},
      &queued {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 600000}},
      *add, &sent {request: {operation: OPERATION_ACQUIRE}},
      *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add,
      *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent,
      *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent, *add,
      *sent, *add, *sent, *add, *sent, *add, *sent, *add, *sent,
      *add, {request: {operation: OPERATION_ACQUIRE}, as: last},
      {event: {event: EVENT_RESYNC, session_id: "${first.session_id}", incarnation: 7, acquire_id: 999999, notification_count: 2}},
      *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent,
      *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent, *sent,
      {quiet: 300ms},
      *queued,
      {request: {operation: OPERATION_ACQUIRE, acquire_id: "${last.acquire_id}"}},
      {quiet: 200ms},
    ]
  - name: A waiter with a long TTL renews within seconds, and so finds a lost event
    steps:
      - {call: {operation: createSession, durationMs: 3600000}, as: session}
      - {result: {}}
      - {call: {operation: acquire, target: session, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_ACQUIRE}, as: first}
      - {respond: {status: STATUS_QUEUED, incarnation: 7, validity_ms: 600000}}
      - {request: {operation: OPERATION_RENEW, namespace: "${ns}"}}
      - {respond: {validity_ms: 600000, renewals: [1]}}
      - {request: {operation: OPERATION_RENEW, namespace: "${ns}"}}
      - {respond: {validity_ms: 600000, renewals: [2]}}
      - {request: {operation: OPERATION_ACQUIRE, acquire_id: "${first.acquire_id}"}}
