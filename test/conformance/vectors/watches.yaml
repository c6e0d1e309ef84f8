# Watches of a lock and of a prefix.
prefixes:
  lock:
    - &watch {call: {operation: watch, paths: ["${ns}/a"]}, as: watch}
    - &succeeds {result: {}}
    - &read {call: {operation: readWatch, target: watch}}
    - &requested {request: {operation: OPERATION_WATCH, name: a}, as: first}
    - &first_state {respond: {state: {held: true, token: 5, revision: 5}}}
    - &current {result: {token: 5, stale: false}}
    - *read
  prefix:
    - {call: {operation: watchPrefix, paths: ["${ns}/p"]}, as: watch}
    - *succeeds
    - &read_prefix {call: {operation: readPrefix, target: watch}}
    - {request: {operation: OPERATION_POLL_PREFIX, prefix_poll: {prefix: p, cursor: null}}}
    - {respond: {prefix_update: {restart: true, locks: [{name: p1, held: true, token: 5}], complete: true, revision: 5, cursor: c1}}}
    - {result: {text: "restart,p1=5,complete", stale: false}}
    - *read_prefix
    - &polled {request: {operation: OPERATION_POLL_PREFIX, prefix_poll: {prefix: p, cursor: c1}}}

vectors:
  - name: Ending a watch sends UNWATCH
    prefix: lock
    steps:
      - {call: {operation: cancel, target: watch}}
      - {request: {operation: OPERATION_UNWATCH, watch_id: "${first.id}"}}
  - name: An older or equal state is discarded
    prefix: lock
    steps:
      - {respond: {state: {held: true, token: 4, revision: 4}}}
      - {sleep: 50ms}
      - {respond: {state: {held: true, token: 5, waiter_count: 1, revision: 6}}}
      - {sleep: 50ms}
      - {respond: {state: {held: true, token: 7, revision: 7}}}
      - {result: {token: 7}}
  - name: A change of only the stale flag repeats the last state
    prefix: lock
    steps:
      - {respond: {stale: true, state: {held: true, token: 4, revision: 4}}}
      - &stale {result: {token: 5, stale: true}}
      - *read
      - *first_state
      - *current
  - name: An established watch retries after sessions_lost, and becomes stale after 2 s
    prefix: lock
    steps:
      - {respond: {status: STATUS_UNAVAILABLE, sessions_lost: true}}
      - *requested
      - {<<: *stale, after: 1900ms}
      - *read
      - *first_state
      - *current
  - name: A watch that has delivered nothing reports UNAVAILABLE
    steps: [*watch, *succeeds, *read, *requested, {respond: {status: STATUS_UNAVAILABLE}}, {result: {error: UNAVAILABLE}}]
  - name: Any other status ends a watch
    prefix: lock
    steps:
      - {respond: {status: STATUS_PERMISSION_DENIED}}
      - {result: {error: PERMISSION_DENIED}}
  - name: A poll without an update, or a failed one, is repeated with its cursor
    prefix: prefix
    steps:
      - {respond: {}}
      - *polled
      - {respond: {status: STATUS_UNAVAILABLE, sessions_lost: true}}
      - *polled
      - {respond: {prefix_update: {locks: [{name: p1}], complete: true, revision: 6, cursor: c2}}}
      - {result: {text: "p1=0,complete", stale: false}}
  - name: A change of only the stale flag is an update without locks
    prefix: prefix
    steps:
      - {respond: {stale: true}}
      - {result: {text: complete, stale: true}}
      - *read_prefix
      - *polled
      - {respond: {}}
      - {result: {text: complete, stale: false}}
