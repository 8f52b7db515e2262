# Alert rules for the jobs of prometheus.yml. A blip alone fires none of them.
# After a change, run: promtool test rules alerts-test.yml
groups:
  - name: blipdb-cluster
    rules:
      # A node that cannot be scraped counts as not ready.
      - alert: BlipDBClusterUnavailable
        expr: max by (cluster) (blipdb_ready or 0 * up{job="blipdb"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node serves clients. Start those that are down; /ready on the others says for whom they wait."
      - alert: BlipDBNodeDown
        expr: up{job="blipdb"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The admin port of {{ $labels.instance }} does not answer. See journalctl -u blipdb."
      - alert: BlipDBNodeNotReady
        expr: blipdb_ready == 0 unless ignoring (role, pool) blipdb_node_role{role="standby"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses clients. Its /ready gives the reason."
      # blipdb_member_lag_entries has one series for each configured member.
      - alert: BlipDBMemberMissing
        expr: |
          max by (cluster) (
            count without (member, zone) (blipdb_member_lag_entries)
            - (blipdb_view_members < blipdb_reachable_members or blipdb_reachable_members)
            and blipdb_ready == 1
          ) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Members that are unreachable or outside the view: {{ $value }}. Restart no other member; see blipdb member list."
      - alert: BlipDBMemberLagging
        expr: |
          max by (cluster, member) (
            blipdb_member_lag_entries > 1000 and delta(blipdb_member_lag_entries[5m]) > 0
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} keeps falling behind. Beyond log_retention it will need a full copy."
      - alert: BlipDBReplicaLagging
        expr: max by (cluster) (blipdb_replica_max_lag_seconds and blipdb_ready == 1) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replica or standby is {{ $value }} s behind; see blipdb member list. A promotion would lose that much."
      # A member occurs as a receiver only while it is reachable, so the links from a stopped member are left out.
      - alert: BlipDBLinkDown
        expr: |
          max by (cluster, sender, receiver) (
            blipdb_link_up == 0 and on (instance, sender)
            label_replace(count by (instance, receiver) (blipdb_link_up), "sender", "$1", "receiver", "(.*)")
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Other members relay the traffic from {{ $labels.sender }} to {{ $labels.receiver }}. Check the network and the peer port."
      - alert: BlipDBFullCopyReceived
        expr: increase(blipdb_snapshot_transfers_total[1h]) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} needed a full copy. If that followed an ordinary outage, raise log_retention."

  - name: blipdb-requests
    rules:
      - alert: BlipDBRequestsRefused
        expr: increase(blipdb_refused_requests_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} got error 1047."
      - alert: BlipDBThrottled
        expr: max by (cluster) (blipdb_throttled) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commits are slowed, because a quorum cannot apply the offered load."
      # Set both latency thresholds, in seconds, to your objective.
      - alert: BlipDBSlowRequests
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(blipdb_request_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of requests is {{ $value | humanizeDuration }}. See the statement digests and lock waits."
      - alert: BlipDBSlowCommits
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(blipdb_commit_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of commits is {{ $value | humanizeDuration }}. Check the disks, links and CPU of the members."

  - name: blipdb-storage
    rules:
      - alert: BlipDBDiskLow
        expr: blipdb_disk_low == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of disk space. Add space or delete data."
      - alert: BlipDBDiskFillingUp
        expr: min by (cluster) (predict_linear(blipdb_cluster_disk_headroom_bytes[6h], 3 * 86400)) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the rate of the last 6 hours, the disk headroom reaches 0 within 3 days."
      # A write needs twice its size, so the headroom stops short of 0.
      - alert: BlipDBDiskFull
        expr: min by (cluster) (blipdb_cluster_disk_headroom_bytes and blipdb_ready == 1) < 16 * 1024 * 1024
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Under 16 MiB of disk headroom remain, so writes that add data get error 1114. Add space or delete data."
      - alert: BlipDBArchiveStalled
        expr: blipdb_archived_seqno < blipdb_applied_seqno offset 5m and blipdb_archive_enabled == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log archive of {{ $labels.instance }} is over 5 minutes behind. If no archive works, writes will get error 1114."
      # The metric keeps its value after the next backup, so this fires for a day after each increase.
      - alert: BlipDBArchiveGap
        expr: blipdb_archive_gap_seqno > min_over_time(blipdb_archive_gap_seqno[1d])
        labels: {severity: warning}
        annotations:
          summary: "The log archive of {{ $labels.instance }} has a new gap. Take a backup."
      - alert: BlipDBAuditLogBlocked
        expr: blipdb_status{variable="blipdb_audit_delay_seconds"} > 30 or increase(blipdb_status{variable="blipdb_audit_lost_records"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The audit log of {{ $labels.instance }} is not written, or has lost records. Audited statements wait or fail."
      # Fires only for a cluster that has had a backup.
      - alert: BlipDBBackupOverdue
        expr: time() - max by (cluster) (blipdb_last_backup_timestamp_seconds > 0) > 36 * 3600
        labels: {severity: warning}
        annotations:
          summary: "No backup of the cluster has succeeded for 36 hours."

  - name: blipdb-routers
    rules:
      - alert: BlipDBRouterDown
        expr: up{job="blipdb-router"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The admin port of the router {{ $labels.instance }} does not answer. See journalctl -u blipdb-router."
      # A node to which the router has no channel has no series.
      - alert: BlipDBRouterWithoutNode
        expr: up{job="blipdb-router"} == 1 unless ignoring (node) blipdb_router_node_healthy == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The router {{ $labels.instance }} reaches no node of the primary component."
      - alert: BlipDBRouterLostSessions
        expr: increase(blipdb_router_lost_sessions_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The router {{ $labels.instance }} closed sessions that could not move."
      - alert: BlipDBRouterMemoryLimit
        expr: increase(blipdb_router_memory_limit_hits_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Sessions of the router {{ $labels.instance }} reached its memory limit. Raise its heap."
