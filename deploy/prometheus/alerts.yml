# Thresholds assume the default timing: a 15 s delegation, renewed every second.
# A node that is down has no series. So an outage is written as "expected, unless present", and not as "== 0".
groups:
  - name: meridian
    rules:
      - alert: MeridianNodeDown
        expr: up{job="meridian"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or has reached no peer since its start. Read its log, and restart, reconnect or replace it before a second member fails."

      - alert: MeridianNoNodeAnswers
        expr: absent(up{job="meridian"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node can be scraped, so no other critical alert can fire. Check the nodes, and the scraper's certificate."

      - alert: MeridianRoleNotReady
        expr: meridian_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} on {{ $labels.instance }} is not ready. Its /readyz gives the cause."

      - alert: MeridianGroupHasNoLeader
        expr: |
          group by (group) (meridian_group_info or meridian_is_leader{role="replica"})
            unless on (group) meridian_is_leader{role="replica"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader, or cannot be scraped. `meridian status` shows whether its namespaces were taken over."

      - alert: MeridianNoGlobalLeader
        expr: group(up{job="meridian"} == 1) unless on () meridian_is_leader{role="voter"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The global group has no working leader that can be scraped, so no namespace can fail over. Start or reconnect a majority of the voters."

      - alert: MeridianGlobalRecovery
        expr: max(meridian_global_recovery) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The global log has been recovering for over 2 minutes. `meridian status` names the groups that it waits for."

      # The range covers the time from a raise of the duration to the next renewal.
      # The offset covers the time from `group add` to the first lease.
      - alert: MeridianLeaseRunningOut
        expr: |
          max by (group, policy) (meridian_lease_remaining_seconds{role="replica"})
            < min by (group, policy) (min_over_time(meridian_lease_duration_seconds[1m])) / 2
            and on (group, policy) meridian_lease_duration_seconds offset 30s
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is not renewing its {{ $labels.policy }} lease. Run `meridian status`."

      - alert: MeridianNamespaceNotServing
        expr: |
          group by (namespace) (meridian_namespace_info or meridian_namespace_serving)
            unless on (namespace) (meridian_namespace_serving == 1 and on (group) meridian_is_leader{role="replica"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No group serves namespace {{ $labels.namespace }}. Run `meridian status`."

      - alert: MeridianTakeover
        expr: max(increase(meridian_takeovers_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A delegation expired, so the locks under it were lost, except remote ones in fast namespaces. Run `meridian status` to find the failed region."

      - alert: MeridianNoSecondary
        expr: max by (group) (meridian_namespaces_without_copy) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "If group {{ $labels.group }} fails, fast namespaces lose their remote holders too. Check their failover regions with `meridian status`."

      - alert: MeridianSecondaryLagging
        expr: max by (group) (meridian_secondary_lag_seconds) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A secondary of group {{ $labels.group }} lags, so commands from other regions wait in fast namespaces. Run `meridian status`."

      - alert: MeridianRouteDown
        expr: max by (from_region, group) (meridian_route_reachable) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "No gateway in {{ $labels.from_region }} reaches group {{ $labels.group }}."

      - alert: MeridianRouteRelayed
        expr: max by (from_region, to_region) (meridian_route_relayed) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Traffic from {{ $labels.from_region }} to {{ $labels.to_region }} goes through a third region. Check the direct link."

      - alert: MeridianGatewayDegraded
        expr: meridian_gateway_degraded == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sends its clients to the other gateways. `meridian status` gives the cause."

      - alert: MeridianAuditLogFailing
        expr: meridian_audit_log_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, and rejects operator actions. `meridian status` gives the cause."

      - alert: MeridianElectionsLeaderless
        expr: max by (namespace, set) (meridian_election_set_leaderless_elections) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Election set {{ $labels.namespace }}/{{ $labels.set }} has elections without a leader. Run `meridian election-set show`."

      - alert: MeridianElectionMembersFailing
        expr: max by (namespace, set) (meridian_election_set_failing_members) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Instances of election set {{ $labels.namespace }}/{{ $labels.set }} keep failing. Run `meridian election-set show`."

      - alert: MeridianCertificateExpiring
        expr: min by (kind, name) (meridian_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} certificate {{ $labels.name }} expires within 30 days. Reissue it."

      - alert: MeridianCertificateAboutToExpire
        expr: min by (kind, name) (meridian_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.kind }} certificate {{ $labels.name }} expires within 3 days, which closes its connections. Reissue it."

      - alert: MeridianMixedVersions
        expr: count(group by (version) (meridian_build_info)) > 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "The nodes have run different versions for a day. Finish the upgrade."

      - alert: MeridianLeaderUnstable
        expr: max by (role, group) (increase(meridian_leader_changes_total[10m])) > 8
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} group {{ $labels.group }} changes its leader often. Check its disks, processors and network."

      # The counter is set as the process starts, so increase() would not see it rise.
      - alert: MeridianDiskRolledBack
        expr: meridian_disk_rollbacks_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} on {{ $labels.instance }} started without data that it had synced. Unless you restored or emptied its disk, replace the disk."

      # A single conflict is harmless. A second process causes one every 5 s.
      - alert: MeridianDuplicateNodeName
        expr: increase(meridian_node_name_conflicts_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A second process runs with the node name of {{ $labels.instance }}. Find it and stop it."

      - alert: MeridianLocalWritesSlow
        expr: |
          histogram_quantile(0.99,
            sum by (group, le) (rate(meridian_request_duration_seconds_bucket{kind="write", locality="local"}[5m]))) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of local writes to group {{ $labels.group }} is {{ $value | humanizeDuration }}. Check its disks and load."

      - alert: MeridianOverloaded
        expr: rate(meridian_gateway_requests_overloaded_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects requests because a group is overloaded. Spread its namespaces over more groups."

      - alert: MeridianStateNearlyFull
        expr: max by (group) (meridian_state_bytes / meridian_state_max_bytes) > 0.7
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is {{ $value | humanizePercentage }} full. `meridian status` names the identity with the most state."

      - alert: MeridianMassExpiry
        expr: max by (group) (increase(meridian_expired_sessions_total[1m])) > 1000
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} sessions expired in group {{ $labels.group }} within a minute."
