# Prometheus alert rules. Give each cluster its own job; the name of the job must contain "tagstore".
groups:
  - name: tagstore
    rules:
      - alert: TagstoreUnavailable
        expr: max by (job) (tagstore_available) == 0 or max by (job) (tagstore_ready) == 0 or max by (job) (up{job=~".*tagstore.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Calls fail. Run `tagstore status`." }
      - alert: TagstoreNodeNotReady
        expr: up{job=~".*tagstore.*"} == 0 or tagstore_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The node is down or behind. Stop no other node." }
      - alert: TagstoreProblems
        expr: max by (job) (tagstore_problems) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "`tagstore status` names a problem and its remedy." }
      - alert: TagstoreZoneIsSinglePointOfFailure
        expr: max by (job, zone) (tagstore_zone_single_point_of_failure) == 1 and on (job) count by (job) (max by (job, zone) (tagstore_zone_nodes)) >= 3
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The cluster has three zones or more, but would not survive the loss of this one." }
      - alert: TagstoreDiskFull
        expr: tagstore_disk_full == 1
        labels: { severity: critical }
        annotations: { summary: "The node refuses appends. Enlarge its disk." }
      - alert: TagstoreDiskFilling
        expr: tagstore_disk_free_bytes / tagstore_disk_capacity_bytes < 0.2 or predict_linear(tagstore_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The disk is 80% full, or fills within a day. Repairs need free space too." }
      - alert: TagstoreRequestsFail
        expr: >-
          sum by (job) (rate(tagstore_requests_total{code=~"overloaded|unavailable|outcome_unknown"}[5m]))
          / sum by (job) (rate(tagstore_requests_total[5m])) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of the requests fail for lack of capacity or a quorum." }
      - alert: TagstoreAppendsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tagstore_request_duration_seconds_bucket{operation="append"}[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "1% of the appends take over 500 ms. Their stages name the cause." }
      - alert: TagstoreLeaderUnstable
        expr: max by (job) (changes(tagstore_sequencer_term[15m])) > 5
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The voters keep electing. Check their disks and links." }
      - alert: TagstoreSubscriberLags
        expr: max by (job, token) (tagstore_subscriber_lag_seconds) > 60
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "A subscription of this token is over a minute behind." }
      - alert: TagstoreDeciderStalled
        expr: max by (job, decider) (tagstore_decider_queue_delay_seconds) > 2
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Commands wait for over 2 s. `tagstore status` names the slowest members." }
      - alert: TagstoreBackupOld
        expr: time() - max by (job) (tagstore_last_backup_timestamp_seconds) > 26 * 3600 unless max by (job) (tagstore_read_only) == 1
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "No complete backup has the events of the last 26 hours." }
      - alert: TagstoreStandbyLags
        expr: max by (job) (tagstore_standby_lag_seconds) > 60 or (max by (job) (tagstore_standby_lag_positions) unless max by (job) (tagstore_standby_lag_seconds))
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The standby is over a minute behind, or does not know its lag." }
      - alert: TagstoreErasurePending
        expr: tagstore_pending_erasures > 0
        for: 6h
        labels: { severity: warning }
        annotations: { summary: "The node may still store erased data." }
      - alert: TagstoreCertificateExpires
        expr: tagstore_certificate_expiry_timestamp_seconds - time() < 21 * 24 * 3600
        labels: { severity: warning }
        annotations: { summary: "The certificate expires within three weeks. Renew it." }
