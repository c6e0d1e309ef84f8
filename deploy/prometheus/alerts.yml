# Thresholds assume the default timing: a 15 s delegation, renewed every second.
groups:
  - name: meridian
    rules:
      - alert: MeridianNodeDown
        expr: up{job="meridian"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart or replace it before a second member fails."

      - alert: MeridianRoleNotReady
        expr: meridian_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} on {{ $labels.instance }} is not ready. Its /readyz gives the cause."

      - alert: MeridianGroupHasNoLeader
        expr: max by (group) (meridian_is_leader{role="replica"}) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader, so its namespaces do not serve. Start or reconnect its replicas."

      - alert: MeridianNoGlobalLeader
        expr: max(meridian_has_leader{role="voter"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No voter knows a global leader, so no namespace can fail over. Start or reconnect a majority of the voters."

      - alert: MeridianLeaseRunningOut
        expr: |
          max by (group, policy) (meridian_lease_remaining_seconds{role="replica"})
            < max by (group, policy) (max_over_time(meridian_lease_remaining_seconds{role="replica"}[1h])) / 2
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is not renewing its {{ $labels.policy }} lease. Check its links to the other regions."

      - alert: MeridianNamespaceNotServing
        expr: max by (namespace) (meridian_namespace_serving) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No group serves namespace {{ $labels.namespace }}. Run `meridian status`."

      - alert: MeridianTakeover
        expr: max(increase(meridian_takeovers_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A delegation expired, so the locks under it were lost. Run `meridian status` to find the failed region."

      - alert: MeridianRouteDown
        expr: max by (from_region, group) (meridian_route_reachable) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "No gateway in {{ $labels.from_region }} reaches group {{ $labels.group }}."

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
          summary: "{{ $labels.instance }} refuses requests because a group is overloaded. Spread its namespaces over more groups."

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
