# For `promtool test rules`. "stale" is what Prometheus records when a target stops answering.
rule_files: [../../../deploy/prometheus/alerts.yml]
evaluation_interval: 10s

tests:
  - name: a healthy cluster, and then a whole group and the voters go down
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x20}
      - {series: 'meridian_group_info{group="b"}', values: 1x20}
      - {series: 'meridian_namespace_info{namespace="orders", group="b"}', values: 1x14 stale}
      - {series: 'meridian_is_leader{role="voter"}', values: 1x14 stale}
      - {series: 'meridian_is_leader{role="replica", group="b"}', values: 1x9 stale}
      - {series: 'meridian_namespace_serving{namespace="orders", group="b"}', values: 1x9 stale}
      - {series: 'meridian_global_recovery', values: 0+0x20}
      - {series: 'meridian_certificate_expiry_timestamp_seconds{kind="node", name="a"}', values: 3000000x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: &critical group by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="MeridianGroupHasNoLeader"}', value: 1}
          - {labels: '{alertname="MeridianNamespaceNotServing"}', value: 1}
      - expr: *critical
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MeridianGroupHasNoLeader"}', value: 1}
          - {labels: '{alertname="MeridianNoGlobalLeader"}', value: 1}

  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1 0+0x5}
    promql_expr_test:
      - {expr: *critical, eval_time: 3m, exp_samples: [{labels: '{alertname="MeridianNoNodeAnswers"}', value: 1}]}

  - name: followers with working disks know leaders that cannot commit
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x5}
      - {series: 'meridian_has_leader{role="voter"}', values: 1x5}
      - {series: 'meridian_is_leader{role="voter"}', values: 0+0x5}
      - {series: 'meridian_is_leader{role="replica", group="a"}', values: 0+0x5}
      - {series: 'meridian_namespace_serving{namespace="orders", group="a"}', values: 1x5}
    promql_expr_test:
      - expr: *critical
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MeridianGroupHasNoLeader"}', value: 1}
          - {labels: '{alertname="MeridianNamespaceNotServing"}', value: 1}
          - {labels: '{alertname="MeridianNoGlobalLeader"}', value: 1}

  - name: a namespace that has moved serves, although its old group still lists it
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x5}
      - {series: 'meridian_is_leader{role="voter"}', values: 1x5}
      - {series: 'meridian_is_leader{role="replica", group="a"}', values: 1x5}
      - {series: 'meridian_namespace_serving{namespace="orders", group="a"}', values: 1x5}
      - {series: 'meridian_namespace_serving{namespace="orders", group="b"}', values: 0+0x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}

  - name: a fast namespace lacks a copy after a move, and another has a lagging secondary and then none
    interval: 30s
    input_series:
      - {series: 'meridian_namespaces_without_copy{group="a"}', values: 1 1 0x20}
      - {series: 'meridian_namespaces_without_copy{group="b"}', values: 0x9 1x10}
      - {series: 'meridian_secondary_lag_seconds{group="a"}', values: 0.1 2 0.1x20}
      - {series: 'meridian_secondary_lag_seconds{group="b"}', values: 2x9 0x10}
    promql_expr_test:
      - expr: 'group by (alertname, group) (count_over_time(ALERTS{alertname=~".*Secondary.*", alertstate="firing"}[10m]))'
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MeridianNoSecondary", group="b"}', value: 1}
          - {labels: '{alertname="MeridianSecondaryLagging", group="b"}', value: 1}

  - name: the delegation duration is lowered, and raised again
    interval: 10s
    input_series:
      - {series: 'meridian_lease_remaining_seconds{role="replica", group="a"}', values: 14x9 4x20 14x9}
      - {series: 'meridian_lease_duration_seconds{group="a"}', values: 15x9 5x19 15x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="MeridianLeaseRunningOut"}[10m])', eval_time: 6m, exp_samples: []}

  - name: a group is added and gets its first lease, while another never gets one
    interval: 10s
    input_series:
      - {series: 'meridian_lease_remaining_seconds{role="replica", group="a"}', values: _x6 0 14x10}
      - {series: 'meridian_lease_duration_seconds{group="a"}', values: _x6 15x11}
      - {series: 'meridian_lease_remaining_seconds{role="replica", group="b"}', values: _x6 0+0x11}
      - {series: 'meridian_lease_duration_seconds{group="b"}', values: _x6 15x11}
    promql_expr_test:
      - expr: 'group by (group) (count_over_time(ALERTS{alertname="MeridianLeaseRunningOut"}[10m]))'
        eval_time: 2m
        exp_samples: [{labels: '{group="b"}', value: 1}]

  - name: faults of nodes that answer
    interval: 10s
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1x60}
      - {series: 'up{job="meridian", instance="b"}', values: 0+0x60}
      - {series: 'meridian_is_leader{role="voter"}', values: 1x60}
      - {series: 'meridian_global_recovery', values: 1x60}
      - {series: 'meridian_ready{role="gateway"}', values: 0+0x60}
      - {series: 'meridian_lease_remaining_seconds{role="replica", group="a"}', values: 14x58 5 5}
      - {series: 'meridian_lease_duration_seconds{group="a"}', values: 15x60}
      - {series: 'meridian_takeovers_total', values: 0+0x50 1x10}
      - {series: 'meridian_route_reachable{group="b"}', values: 0+0x60}
      - {series: 'meridian_audit_log_failing', values: 1x60}
      - {series: 'meridian_gateway_degraded', values: 1x60}
      - {series: 'meridian_route_relayed{to_region="c"}', values: 1x60}
      - {series: 'meridian_election_set_leaderless_elections{set="books"}', values: 2x60}
      - {series: 'meridian_election_set_failing_members{set="books"}', values: 1x60}
      - {series: 'meridian_certificate_expiry_timestamp_seconds{kind="client", name="settlement"}', values: 86400x60}
      - {series: 'meridian_build_info{version="v1"}', values: 1x60}
      - {series: 'meridian_build_info{version="v2"}', values: 1x60}
      - {series: 'meridian_leader_changes_total', values: 0+1x60}
      - {series: 'meridian_disk_rollbacks_total{instance="a"}', values: 1x60}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0+0x60}
      - {series: 'meridian_node_name_conflicts_total', values: 0+2x60}
      - {series: 'meridian_request_duration_seconds_bucket{kind="write", locality="local", le="0.1"}', values: 0+9x60}
      - {series: 'meridian_request_duration_seconds_bucket{kind="write", locality="local", le="+Inf"}', values: 0+9x60}
      - {series: 'meridian_gateway_requests_overloaded_total', values: 0+1x60}
      - {series: 'meridian_state_bytes', values: 80x60}
      - {series: 'meridian_state_max_bytes', values: 100x60}
      - {series: 'meridian_expired_sessions_total', values: 0+500x60}
    promql_expr_test:
      - expr: *critical
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MeridianCertificateAboutToExpire"}', value: 1}
          - {labels: '{alertname="MeridianElectionsLeaderless"}', value: 1}
          - {labels: '{alertname="MeridianGlobalRecovery"}', value: 1}
          - {labels: '{alertname="MeridianTakeover"}', value: 1}
      - expr: group by (alertname) (ALERTS{alertstate="firing", severity="warning"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MeridianAuditLogFailing"}', value: 1}
          - {labels: '{alertname="MeridianCertificateExpiring"}', value: 1}
          - {labels: '{alertname="MeridianDiskRolledBack"}', value: 1}
          - {labels: '{alertname="MeridianDuplicateNodeName"}', value: 1}
          - {labels: '{alertname="MeridianElectionMembersFailing"}', value: 1}
          - {labels: '{alertname="MeridianGatewayDegraded"}', value: 1}
          - {labels: '{alertname="MeridianLeaderUnstable"}', value: 1}
          - {labels: '{alertname="MeridianLeaseRunningOut"}', value: 1}
          - {labels: '{alertname="MeridianLocalWritesSlow"}', value: 1}
          - {labels: '{alertname="MeridianMassExpiry"}', value: 1}
          - {labels: '{alertname="MeridianNodeDown"}', value: 1}
          - {labels: '{alertname="MeridianOverloaded"}', value: 1}
          - {labels: '{alertname="MeridianRoleNotReady"}', value: 1}
          - {labels: '{alertname="MeridianRouteDown"}', value: 1}
          - {labels: '{alertname="MeridianRouteRelayed"}', value: 1}
          - {labels: '{alertname="MeridianStateNearlyFull"}', value: 1}
      - expr: group by (alertname) (ALERTS{alertstate="pending"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="MeridianMixedVersions"}', value: 1}]
