# Prometheus rules, for a job called cairn that scrapes every node's admin port.
# The quoted headings are in docs/runbooks.md.
groups:
  - name: cairn
    rules:
      - alert: CairnWrongAnswer
        expr: cairn_verify_violations_total > 0
        labels: { severity: page }
        annotations:
          summary: "cairn verify saw an answer that breaks a promise. Keep its keys, which are the evidence."
      - alert: CairnDataInDoubt
        expr: max by (job) (cairn_doubted_partitions) > 0
        labels: { severity: page }
        annotations:
          summary: "Two copies were lost and the third may have missed writes. See 'Two disks of a partition are lost'."
      - alert: CairnObjectsDisputed
        expr: max by (job) (cairn_disputed_objects) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Objects are disputed, so gets and listings of them fail. See 'An object is disputed'."
      - alert: CairnDamageStays
        expr: cairn_damaged_objects > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has damaged objects that are not being repaired, and may have no good copy. Replace no disk, and run `cairn admin status`."
      - alert: CairnMapMismatch
        expr: cairn_map_mismatch > 0
        labels: { severity: page }
        annotations:
          summary: "The rules of {{ $labels.instance }} gave another map than a peer's. See docs/upgrading.md."
      - alert: CairnNodeDown
        expr: up{job="cairn"} == 0 or cairn_ready == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not serve. See 'A machine is dead'."
      - alert: CairnRegistryDown
        expr: cairn_registry_up == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use the registry, which may be down or full. See 'etcd is down'."
      - alert: CairnRequestsFail
        expr: sum by (job) (rate(cairn_s3_requests_total{status="5xx"}[5m])) > 0.01 * sum by (job) (rate(cairn_s3_requests_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "More than one request in a hundred fails."
      - alert: CairnShedsLoad
        expr: sum by (instance) (rate(cairn_s3_shed_requests_total[5m])) > 0.01 * sum by (instance) (rate(cairn_s3_requests_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and tells clients to slow down. See 'A node sheds load'."
      - alert: CairnKeyFloods
        expr: rate(cairn_s3_yielded_requests_total[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is slowing its busiest keys for the sake of the others. `cairn admin top` names them."
      - alert: CairnDiskSlow
        expr: cairn_disk_latency_seconds > on (job, kind) group_left 8 * quantile by (job, kind) (0.5, cairn_disk_latency_seconds) and cairn_disk_latency_seconds > 0.01
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} is far slower than its like. See 'A disk is slow or fails requests'."
      - alert: CairnDiskFailsRequests
        expr: increase(cairn_disk_errors_total[1h]) >= 10
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} fails requests. See 'A disk is slow or fails requests'."
      - alert: CairnNotWhole
        expr: max by (job) (cairn_troubles) > 0
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: "The cluster has not been whole for longer than a rebuild takes. `cairn admin status` says why."
      - alert: CairnWarns
        expr: max by (job) (cairn_warnings) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Something is broken, though the cluster is whole. `cairn admin status` says what."
      - alert: CairnTimeInDoubt
        expr: max by (job) (cairn_time_in_doubt) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clocks and the cluster's count of the time differ, so expiry is late or puts fail. See 'The time is in doubt'."
      - alert: CairnCertificateExpires
        expr: (cairn_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has less than a week left. Renew it."
      - alert: CairnDiskDown
        expr: cairn_disk_up == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} does not serve. See 'A disk has failed'."
      - alert: CairnDiskFilling
        expr: cairn_disk_used_bytes > 0.9 * cairn_disk_capacity_bytes
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} is nearly full. See 'The cluster is full'."
      - alert: CairnEventsLate
        expr: max by (job, target) (cairn_feed_backlog_age_seconds unless cairn_replication_lag_seconds) > 600 or max by (job) (cairn_feed_lag_seconds) > 600
        labels: { severity: ticket }
        annotations:
          summary: "Events have waited for ten minutes. Run `cairn admin targets` and `cairn admin status`."
      - alert: CairnSecondSiteBehind
        expr: max by (job, target) (cairn_replication_lag_seconds) > 900
        labels: { severity: ticket }
        annotations:
          summary: "The second site {{ $labels.target }} lacks writes that are 15 minutes old. Run `cairn admin targets`."
      - alert: CairnRot
        expr: increase(cairn_repairs_total[1d]) > 10
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps finding damaged objects. Check its drives."
