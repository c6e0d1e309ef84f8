# Host affinity and redirects.
prefixes:
  watching:
    - &restart {restart: []}
    - {faults: {}}
    - &watch {call: {operation: watch, paths: ["${ns}/a"]}, as: watch}
    - &succeeds {result: {}}
    - &read {call: {operation: readWatch, target: watch}}
    - {request: {operation: OPERATION_DESCRIBE_HOST, id: 1, host: {id: vector-host, dialed_address: "${gateway0}"}}, gateway: 0, as: host}
    - {request: &watch_request {operation: OPERATION_WATCH, name: a}, gateway: 0, as: first}

vectors:
  - name: A rejection of DESCRIBE_HOST is ignored
    prefix: watching
    steps:
      - {respond: {status: STATUS_INVALID_ARGUMENT}, to: host}
      - &stays {quiet: 500ms}
      - &deliver {respond: {state: {held: true, token: 5, revision: 5}}}
      - &delivered {result: {token: 5}}
  - name: After a disconnect the next gateway is the second choice
    prefix: watching
    steps:
      - {disconnect: first}
      - &described {request: {operation: OPERATION_DESCRIBE_HOST}}
      - {request: *watch_request, gateway: 1}
  - name: A redirect moves the client, which closes the old connection later
    prefix: watching
    steps:
      - &redirect {event: {event: EVENT_REDIRECT, gateway_address: "${gateway2}"}}
      - {request: {operation: OPERATION_DESCRIBE_HOST, host: {dialed_address: "${gateway2}"}}, gateway: 2}
      - {request: *watch_request, gateway: 2}
      - {closed: first, after: 950ms}
      - *deliver
      - *delivered
  - name: A redirect without an address selects a gateway that is not degraded
    prefix: watching
    steps:
      - {faults: {0: degraded, 1: degraded}}
      - {event: {event: EVENT_REDIRECT}}
      - *described
      - {request: *watch_request, gateway: 2}
  - name: A redirect to a degraded gateway is not followed
    prefix: watching
    steps:
      - {faults: {2: degraded}}
      - *redirect
      - *stays
      - *deliver
      - *delivered
  - name: A redirect to a gateway of another region is not followed
    prefix: watching
    steps: [{faults: {2: remote}}, *redirect, *stays, *deliver, *delivered]
  - name: A redirect to a frozen gateway is given up in time for the next redirect
    prefix: watching
    steps:
      - {faults: {2: frozen}}
      - *redirect
      - {quiet: 4s}
      - {event: {event: EVENT_REDIRECT}}
      - *described
      - {request: *watch_request, gateway: 1}
  - name: A redirect to a malformed address is not followed
    prefix: watching
    steps:
      - {event: {event: EVENT_REDIRECT, gateway_address: "127.0.0.1"}}
      - *stays
      - *deliver
      - *delivered
  - name: A new client skips a degraded gateway
    steps: [*restart, {faults: {0: degraded}}, *watch, *succeeds, *read, *described, {request: *watch_request, gateway: 1}]
  - name: A new client uses its first choice if all are degraded
    steps: [*restart, {faults: {0: degraded, 1: degraded, 2: degraded}}, *watch, *succeeds, *read, *described, {request: *watch_request, gateway: 0}]
  - name: A client that must use only its listed endpoints omits dialed_address
    steps:
      - {restart: [MERIDIAN_ONLY_LISTED_ENDPOINTS=true]}
      - *watch
      - {request: {operation: OPERATION_DESCRIBE_HOST, host: {id: vector-host, dialed_address: null}}}
