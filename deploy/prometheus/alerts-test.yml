# Unit tests of alerts.yml. Each expectation lists every alert that fires. Series have one sample a minute.
rule_files:
  - alerts.yml

tests:
  - name: a stopped node is down and missing, but its links and the cluster are not
    interval: 1m
    input_series:
      - {series: 'up{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'up{cluster="a", job="blipdb", instance="db3"}', values: 1 0x19}
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_view_members{cluster="a", job="blipdb", instance="db1"}', values: 3 2x19}
      - {series: 'blipdb_reachable_members{cluster="a", job="blipdb", instance="db1"}', values: 3 2x19}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db1", zone="z"}', values: 0x20}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db2", zone="z"}', values: 0x20}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db3", zone="z"}', values: 0x20}
      - {series: 'blipdb_link_up{cluster="a", job="blipdb", instance="db1", sender="db2", receiver="db1"}', values: 1x20}
      - {series: 'blipdb_link_up{cluster="a", job="blipdb", instance="db1", sender="db1", receiver="db2"}', values: 1x20}
      - {series: 'blipdb_link_up{cluster="a", job="blipdb", instance="db1", sender="db3", receiver="db1"}', values: 1 0x19}
    promql_expr_test:
      - expr: &firing sum without (alertstate) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBNodeDown", severity="warning", cluster="a", job="blipdb", instance="db3"}'}
          - {value: 1, labels: '{alertname="BlipDBMemberMissing", severity="warning", cluster="a"}'}

  - name: a member is missing while it is unreachable or outside the view
    interval: 1m
    input_series:
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_view_members{cluster="a", job="blipdb", instance="db1"}', values: 3x4 2x4 3x4}
      - {series: 'blipdb_reachable_members{cluster="a", job="blipdb", instance="db1"}', values: 2x4 3x9}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db1", zone="z"}', values: 0x20}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db2", zone="z"}', values: 0x20}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db3", zone="z"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBMemberMissing", severity="warning", cluster="a"}'}
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBMemberMissing", severity="warning", cluster="a"}'}
      - expr: *firing
        eval_time: 12m
        exp_samples: []

  - name: a cluster without a ready node is unavailable, also beside a healthy cluster
    interval: 1m
    input_series:
      - {series: 'up{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="db1"}', values: 0x20}
      - {series: 'up{cluster="b", job="blipdb", instance="db2"}', values: 0x20}
      - {series: 'up{cluster="c", job="blipdb", instance="db3"}', values: 1x20}
      - {series: 'blipdb_ready{cluster="c", job="blipdb", instance="db3"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBClusterUnavailable", severity="critical", cluster="a"}'}
          - {value: 1, labels: '{alertname="BlipDBNodeNotReady", severity="warning", cluster="a", job="blipdb", instance="db1"}'}
          - {value: 1, labels: '{alertname="BlipDBClusterUnavailable", severity="critical", cluster="b"}'}
          - {value: 1, labels: '{alertname="BlipDBNodeDown", severity="warning", cluster="b", job="blipdb", instance="db2"}'}

  - name: a standby is never ready, and alerts only by its lag
    interval: 1m
    input_series:
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_replica_max_lag_seconds{cluster="a", job="blipdb", instance="db1"}', values: 60+60x20}
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="far1"}', values: 0x20}
      - {series: 'blipdb_node_role{cluster="a", job="blipdb", instance="far1", role="standby"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBReplicaLagging", severity="warning", cluster="a"}'}

  - name: a blip within one sample fires nothing
    interval: 1m
    input_series:
      - {series: 'up{cluster="a", job="blipdb", instance="db1"}', values: 1 0 1x5}
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="db1"}', values: 1 stale 1x5}
      - {series: 'up{cluster="a", job="blipdb-router", instance="app1"}', values: 1x6}
      - {series: 'blipdb_throttled{cluster="a", job="blipdb", instance="db1"}', values: 0 1 0x5}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db2"}', values: 0 90000 0x5}
      - {series: 'blipdb_router_node_healthy{cluster="a", job="blipdb-router", instance="app1", node="db1"}', values: 1 0 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples: []

  - name: a growing lag fires, and a shrinking or small one does not
    interval: 1m
    input_series:
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db1"}', values: 0+10x20}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db2"}', values: 0+5000x20}
      - {series: 'blipdb_member_lag_entries{cluster="a", job="blipdb", instance="db1", member="db3"}', values: 900000-5000x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBMemberLagging", severity="warning", cluster="a", member="db2"}'}

  - name: a link between reachable members is down
    interval: 1m
    input_series:
      - {series: 'blipdb_link_up{cluster="a", job="blipdb", instance="db1", sender="db1", receiver="db2"}', values: 0x20}
      - {series: 'blipdb_link_up{cluster="a", job="blipdb", instance="db1", sender="db2", receiver="db1"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBLinkDown", severity="warning", cluster="a", sender="db1", receiver="db2"}'}

  - name: counters fire after an increase, and not after a restart
    interval: 1m
    input_series:
      - {series: 'blipdb_snapshot_transfers_total{cluster="a", job="blipdb", instance="db1"}', values: 1 0x4 1x70}
      - {series: 'blipdb_refused_requests_total{cluster="a", job="blipdb", instance="db1"}', values: 7 0x4 3x70}
      - {series: 'blipdb_router_lost_sessions_total{cluster="a", job="blipdb-router", instance="app1"}', values: 7 0x4 1x70}
      - {series: 'blipdb_router_memory_limit_hits_total{cluster="a", job="blipdb-router", instance="app1"}', values: 7 0x4 1x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBFullCopyReceived", severity="info", cluster="a", job="blipdb", instance="db1"}'}
          - {value: 1, labels: '{alertname="BlipDBRequestsRefused", severity="warning", cluster="a", job="blipdb", instance="db1"}'}
          - {value: 1, labels: '{alertname="BlipDBRouterLostSessions", severity="warning", cluster="a", job="blipdb-router", instance="app1"}'}
          - {value: 1, labels: '{alertname="BlipDBRouterMemoryLimit", severity="warning", cluster="a", job="blipdb-router", instance="app1"}'}
      - expr: *firing
        eval_time: 70m
        exp_samples: []

  - name: lasting overload fires, and 0.5% of slow requests do not
    interval: 1m
    input_series:
      - {series: 'blipdb_throttled{cluster="a", job="blipdb", instance="db1"}', values: 1x30}
      - {series: 'blipdb_request_duration_seconds_bucket{cluster="a", job="blipdb", instance="db1", le="0.25"}', values: 0+950x30}
      - {series: 'blipdb_request_duration_seconds_bucket{cluster="a", job="blipdb", instance="db1", le="0.5"}', values: 0+1000x30}
      - {series: 'blipdb_request_duration_seconds_bucket{cluster="a", job="blipdb", instance="db1", le="+Inf"}', values: 0+1000x30}
      - {series: 'blipdb_commit_duration_seconds_bucket{cluster="b", job="blipdb", instance="db1", le="0.25"}', values: 0+950x30}
      - {series: 'blipdb_commit_duration_seconds_bucket{cluster="b", job="blipdb", instance="db1", le="0.5"}', values: 0+1000x30}
      - {series: 'blipdb_commit_duration_seconds_bucket{cluster="b", job="blipdb", instance="db1", le="+Inf"}', values: 0+1000x30}
      - {series: 'blipdb_request_duration_seconds_bucket{cluster="c", job="blipdb", instance="db1", le="0.25"}', values: 0+995x30}
      - {series: 'blipdb_request_duration_seconds_bucket{cluster="c", job="blipdb", instance="db1", le="0.5"}', values: 0+1000x30}
      - {series: 'blipdb_request_duration_seconds_bucket{cluster="c", job="blipdb", instance="db1", le="+Inf"}', values: 0+1000x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBThrottled", severity="warning", cluster="a"}'}
          - {value: 1, labels: '{alertname="BlipDBSlowRequests", severity="warning", cluster="a"}'}
          - {value: 1, labels: '{alertname="BlipDBSlowCommits", severity="warning", cluster="b"}'}

  - name: a headroom that lasts one day fires, and one that lasts ten days does not
    interval: 1m
    input_series:
      - {series: 'blipdb_cluster_disk_headroom_bytes{cluster="a", job="blipdb", instance="db1"}', values: 1440000000-1000000x90}
      - {series: 'blipdb_cluster_disk_headroom_bytes{cluster="b", job="blipdb", instance="db1"}', values: 14400000000-1000000x90}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []
      - expr: *firing
        eval_time: 80m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBDiskFillingUp", severity="warning", cluster="a"}'}

  - name: a disk is low, and then full
    interval: 1m
    input_series:
      - {series: 'blipdb_ready{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_disk_low{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_cluster_disk_headroom_bytes{cluster="a", job="blipdb", instance="db1"}', values: 900000000x4 300x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBDiskLow", severity="warning", cluster="a", job="blipdb", instance="db1"}'}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBDiskLow", severity="warning", cluster="a", job="blipdb", instance="db1"}'}
          - {value: 1, labels: '{alertname="BlipDBDiskFull", severity="critical", cluster="a"}'}

  - name: an archive that never worked is stalled, and a trailing or disabled one is not
    interval: 1m
    input_series:
      - {series: 'blipdb_archive_enabled{cluster="a", job="blipdb", instance="db1"}', values: 1x20}
      - {series: 'blipdb_applied_seqno{cluster="a", job="blipdb", instance="db1"}', values: 1000+1000x20}
      - {series: 'blipdb_archived_seqno{cluster="a", job="blipdb", instance="db1"}', values: 0x20}
      - {series: 'blipdb_archive_enabled{cluster="a", job="blipdb", instance="db2"}', values: 1x20}
      - {series: 'blipdb_applied_seqno{cluster="a", job="blipdb", instance="db2"}', values: 1000+1000x20}
      - {series: 'blipdb_archived_seqno{cluster="a", job="blipdb", instance="db2"}', values: 990+1000x20}
      - {series: 'blipdb_archive_enabled{cluster="a", job="blipdb", instance="db3"}', values: 0x20}
      - {series: 'blipdb_applied_seqno{cluster="a", job="blipdb", instance="db3"}', values: 1000+1000x20}
      - {series: 'blipdb_archived_seqno{cluster="a", job="blipdb", instance="db3"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBArchiveStalled", severity="warning", cluster="a", job="blipdb", instance="db1"}'}

  - name: a new gap fires, and an old one does not
    interval: 1m
    input_series:
      - {series: 'blipdb_archive_gap_seqno{cluster="a", job="blipdb", instance="db1"}', values: 0x4 70x9}
      - {series: 'blipdb_archive_gap_seqno{cluster="a", job="blipdb", instance="db2"}', values: 30x14}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBArchiveGap", severity="warning", cluster="a", job="blipdb", instance="db1"}'}

  - name: a router is down, has no healthy node, or has no channel at all
    interval: 1m
    input_series:
      - {series: 'up{cluster="a", job="blipdb-router", instance="app1"}', values: 0x5}
      - {series: 'up{cluster="a", job="blipdb-router", instance="app2"}', values: 1x5}
      - {series: 'up{cluster="a", job="blipdb-router", instance="app3"}', values: 1x5}
      - {series: 'up{cluster="a", job="blipdb-router", instance="app4"}', values: 1x5}
      - {series: 'blipdb_router_node_healthy{cluster="a", job="blipdb-router", instance="app2", node="db1"}', values: 0x5}
      - {series: 'blipdb_router_node_healthy{cluster="a", job="blipdb-router", instance="app3", node="db1"}', values: 0x5}
      - {series: 'blipdb_router_node_healthy{cluster="a", job="blipdb-router", instance="app3", node="db2"}', values: 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBRouterDown", severity="critical", cluster="a", job="blipdb-router", instance="app1"}'}
          - {value: 1, labels: '{alertname="BlipDBRouterWithoutNode", severity="critical", cluster="a", job="blipdb-router", instance="app2"}'}
          - {value: 1, labels: '{alertname="BlipDBRouterWithoutNode", severity="critical", cluster="a", job="blipdb-router", instance="app4"}'}

  - name: a backup is overdue 36 hours after the last one on any node
    interval: 1m
    input_series:
      - {series: 'blipdb_last_backup_timestamp_seconds{cluster="a", job="blipdb", instance="db1"}', values: 60x2300}
      - {series: 'blipdb_last_backup_timestamp_seconds{cluster="a", job="blipdb", instance="db2"}', values: 3600x2300}
      - {series: 'blipdb_last_backup_timestamp_seconds{cluster="b", job="blipdb", instance="db3"}', values: 0x2300}
    promql_expr_test:
      - expr: *firing
        eval_time: 36h30m
        exp_samples: []
      - expr: *firing
        eval_time: 37h30m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBBackupOverdue", severity="warning", cluster="a"}'}

  - name: an audit log is blocked while it is far behind, and after it has lost records
    interval: 1m
    input_series:
      - {series: 'blipdb_status{instance="db1", variable="blipdb_audit_delay_seconds"}', values: 0 8 60}
      - {series: 'blipdb_status{instance="db2", variable="blipdb_audit_lost_records"}', values: 0 0 5}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {value: 1, labels: '{alertname="BlipDBAuditLogBlocked", severity="critical", instance="db1", variable="blipdb_audit_delay_seconds"}'}
          - {value: 1, labels: '{alertname="BlipDBAuditLogBlocked", severity="critical", instance="db2", variable="blipdb_audit_lost_records"}'}
