# Standby connections beside gateways that stop answering.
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
  - name: A silent gateway is left for the standby
    prefix: watching
    steps:
      - {sleep: 2s}
      - {faults: {0: silent, 1: frozen, 2: frozen}}
      - {request: *watch_request, gateway: 1}
  - name: A silent standby is replaced
    prefix: watching
    steps:
      - {faults: {1: silent}}
      - {request: *ping, gateway: 2}
  - name: A standby is activated while its periodic PING is unanswered
    prefix: watching
    steps:
      - {sleep: 2s}
      - {faults: {1: silent}}
      - {request: *ping, gateway: 1}
      - {faults: {0: frozen, 1: frozen, 2: frozen}}
      - {disconnect: first}
      - {request: *watch_request, gateway: 1}
