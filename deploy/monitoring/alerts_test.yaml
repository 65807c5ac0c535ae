# For `promtool test rules`. Each case has a job that must alert, and a similar one that must not.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tagstore_available{job="tagstore-bad", instance="a"}', values: 0+0x500 }
      - { series: 'tagstore_available{job="tagstore-good", instance="a"}', values: 0+0x500 }
      - { series: 'tagstore_available{job="tagstore-good", instance="b"}', values: 1+0x500 }
    alert_rule_test:
      - alertname: TagstoreUnavailable
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: critical }
            exp_annotations: { summary: "Calls fail. Run `tagstore status`." }
  - interval: 1m
    input_series:
      - { series: 'up{job="tagstore-bad"}', values: 0+0x500 }
      - { series: 'up{job="tagstore-good"}', values: 1+0x500 }
    alert_rule_test:
      - alertname: TagstoreUnavailable
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: critical }
            exp_annotations: { summary: "Calls fail. Run `tagstore status`." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_ready{job="tagstore-bad"}', values: 0+0x500 }
      - { series: 'tagstore_ready{job="tagstore-good"}', values: 0 0 0 1+0x10 }
    alert_rule_test:
      - alertname: TagstoreNodeNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The node is down or behind. Stop no other node." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_problems{job="tagstore-bad"}', values: 1+0x500 }
      - { series: 'tagstore_problems{job="tagstore-good"}', values: 1 1 0+0x20 }
    alert_rule_test:
      - alertname: TagstoreProblems
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "`tagstore status` names a problem and its remedy." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_zone_single_point_of_failure{job="tagstore-bad", zone="a"}', values: 1+0x500 }
      - { series: 'tagstore_zone_single_point_of_failure{job="tagstore-good", zone="a"}', values: 1+0x500 }
      - { series: 'tagstore_zone_nodes{job="tagstore-bad", zone="a"}', values: 2+0x500 }
      - { series: 'tagstore_zone_nodes{job="tagstore-good", zone="a"}', values: 2+0x500 }
      - { series: 'tagstore_zone_nodes{job="tagstore-bad", zone="b"}', values: 1+0x500 }
      - { series: 'tagstore_zone_nodes{job="tagstore-good", zone="b"}', values: 1+0x500 }
      - { series: 'tagstore_zone_nodes{job="tagstore-bad", zone="c"}', values: 1+0x500 }
    alert_rule_test:
      - alertname: TagstoreZoneIsSinglePointOfFailure
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning, zone: a }
            exp_annotations: { summary: "The cluster has three zones or more, but would not survive the loss of this one." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_disk_full{job="tagstore-bad"}', values: 1+0x500 }
      - { series: 'tagstore_disk_full{job="tagstore-good"}', values: 0+0x500 }
    alert_rule_test:
      - alertname: TagstoreDiskFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: critical }
            exp_annotations: { summary: "The node refuses appends. Enlarge its disk." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_disk_free_bytes{job="tagstore-bad"}', values: 10+0x500 }
      - { series: 'tagstore_disk_free_bytes{job="tagstore-good"}', values: 30+0x500 }
      - { series: 'tagstore_disk_capacity_bytes{job="tagstore-bad"}', values: 100+0x500 }
      - { series: 'tagstore_disk_capacity_bytes{job="tagstore-good"}', values: 100+0x500 }
    alert_rule_test:
      - alertname: TagstoreDiskFilling
        eval_time: 62m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The disk is 80% full, or fills within a day. Repairs need free space too." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_disk_free_bytes{job="tagstore-bad"}', values: 9000-10x500 }
      - { series: 'tagstore_disk_free_bytes{job="tagstore-good"}', values: 9000-1x500 }
      - { series: 'tagstore_disk_capacity_bytes{job="tagstore-bad"}', values: 10000+0x500 }
      - { series: 'tagstore_disk_capacity_bytes{job="tagstore-good"}', values: 10000+0x500 }
    alert_rule_test:
      - alertname: TagstoreDiskFilling
        eval_time: 62m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The disk is 80% full, or fills within a day. Repairs need free space too." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_requests_total{job="tagstore-bad", code="ok"}', values: 0+100x20 }
      - { series: 'tagstore_requests_total{job="tagstore-good", code="ok"}', values: 0+100x20 }
      - { series: 'tagstore_requests_total{job="tagstore-bad", code="overloaded"}', values: 0+2x20 }
      - { series: 'tagstore_requests_total{job="tagstore-good", code="conflict"}', values: 0+90x20 }
    alert_rule_test:
      - alertname: TagstoreRequestsFail
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "Over 1% of the requests fail for lack of capacity or a quorum." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_request_duration_seconds_bucket{job="tagstore-bad", operation="append", le="0.25"}', values: 0+90x20 }
      - { series: 'tagstore_request_duration_seconds_bucket{job="tagstore-good", operation="append", le="0.25"}', values: 0+100x20 }
      - { series: 'tagstore_request_duration_seconds_bucket{job="tagstore-bad", operation="append", le="2"}', values: 0+100x20 }
      - { series: 'tagstore_request_duration_seconds_bucket{job="tagstore-good", operation="append", le="2"}', values: 0+100x20 }
      - { series: 'tagstore_request_duration_seconds_bucket{job="tagstore-bad", operation="append", le="+Inf"}', values: 0+100x20 }
      - { series: 'tagstore_request_duration_seconds_bucket{job="tagstore-good", operation="append", le="+Inf"}', values: 0+100x20 }
    alert_rule_test:
      - alertname: TagstoreAppendsSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "1% of the appends take over 500 ms. Their stages name the cause." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_sequencer_term{job="tagstore-bad"}', values: 1+1x30 }
      - { series: 'tagstore_sequencer_term{job="tagstore-good"}', values: 1 2 3 4+0x30 }
    alert_rule_test:
      - alertname: TagstoreLeaderUnstable
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The voters keep electing. Check their disks and links." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_subscriber_lag_seconds{job="tagstore-bad", token="reports"}', values: 90+0x500 }
      - { series: 'tagstore_subscriber_lag_seconds{job="tagstore-good", token="reports"}', values: 1+0x500 }
    alert_rule_test:
      - alertname: TagstoreSubscriberLags
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning, token: reports }
            exp_annotations: { summary: "A subscription of this token is over a minute behind." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_decider_queue_delay_seconds{job="tagstore-bad", decider="purchase"}', values: 3+0x500 }
      - { series: 'tagstore_decider_queue_delay_seconds{job="tagstore-good", decider="purchase"}', values: 0.1+0x500 }
    alert_rule_test:
      - alertname: TagstoreDeciderStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning, decider: purchase }
            exp_annotations: { summary: "Commands wait for over 2 s. `tagstore status` names the slowest members." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_last_backup_timestamp_seconds{job="tagstore-bad", instance="a"}', values: 0+0x1700 }
      - { series: 'tagstore_last_backup_timestamp_seconds{job="tagstore-good", instance="a"}', values: 0+0x1700 }
      - { series: 'tagstore_last_backup_timestamp_seconds{job="tagstore-good", instance="b"}', values: 0+0x1440 86400+0x260 }
    alert_rule_test:
      - alertname: TagstoreBackupOld
        eval_time: 28h
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "No complete backup has the events of the last 26 hours." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_pending_erasures{job="tagstore-bad"}', values: 1+0x500 }
      - { series: 'tagstore_pending_erasures{job="tagstore-good"}', values: 1+0x100 0 1+0x400 }
    alert_rule_test:
      - alertname: TagstoreErasurePending
        eval_time: 7h
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The node may still store erased data." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_certificate_expiry_timestamp_seconds{job="tagstore-bad"}', values: 86400+0x500 }
      - { series: 'tagstore_certificate_expiry_timestamp_seconds{job="tagstore-good"}', values: 8640000+0x500 }
    alert_rule_test:
      - alertname: TagstoreCertificateExpires
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The certificate expires within three weeks. Renew it." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_standby_lag_seconds{job="tagstore-bad"}', values: 90+0x500 }
      - { series: 'tagstore_standby_lag_seconds{job="tagstore-good"}', values: 1+0x500 }
    alert_rule_test:
      - alertname: TagstoreStandbyLags
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The standby is over a minute behind, or does not know its lag." }
  - interval: 1m
    input_series:
      - { series: 'tagstore_standby_lag_positions{job="tagstore-bad"}', values: 0+0x500 }
      - { series: 'tagstore_standby_lag_positions{job="tagstore-good"}', values: 5+0x500 }
      - { series: 'tagstore_standby_lag_seconds{job="tagstore-good"}', values: 1+0x500 }
    alert_rule_test:
      - alertname: TagstoreStandbyLags
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: tagstore-bad, severity: warning }
            exp_annotations: { summary: "The standby is over a minute behind, or does not know its lag." }
