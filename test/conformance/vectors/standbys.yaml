# Standby connections.
standbys: true
prefixes:
  watching:
    - {restart: []}
    - {faults: {}}
    - {call: {operation: watch, paths: ["${ns}/a"]}, as: watch}
    - {result: {}}
    - {call: {operation: readWatch, target: watch}}
    - {request: &watch_request {operation: OPERATION_WATCH, name: a}, gateway: 0, as: first}
    - &deliver {respond: {state: {held: true, token: 5, revision: 5}}}
    - {result: {token: 5}}
    - {request: &ping {operation: OPERATION_PING, id: 1, standby: true}, gateway: 1}

vectors:
  - name: A redirect and a failover need no new connection
    prefix: watching
    steps:
      - &reads_pong {sleep: 2s}
      - {faults: {0: frozen, 1: frozen, 2: frozen}}
      - {event: {event: EVENT_REDIRECT, gateway_address: "${gateway1}"}, to: first}
      - {request: *watch_request, gateway: 1, as: second}
      - *deliver
      - {request: *ping, gateway: 0, after: 500ms}
      - *reads_pong
      - {disconnect: second}
      - {request: *watch_request, gateway: 0}
  - name: A degraded standby is not activated, and is kept
    prefix: watching
    steps:
      - *reads_pong
      - {faults: {1: degraded}}
      - {disconnect: first}
      - {request: *watch_request, gateway: 2}
      - *deliver
      - {request: *ping, gateway: 1}
  - name: A slow gateway postpones the standby
    steps:
      - {restart: []}
      - {faults: {0: slow}}
      - {call: {operation: get, paths: ["${ns}/a"]}}
      - {request: {operation: OPERATION_GET}, gateway: 0}
      - {respond: {state: {}}}
      - {request: *ping, gateway: 1, after: 3s}
