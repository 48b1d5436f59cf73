# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a disk that fails raises a ticket, but not at once
    interval: 1m
    input_series:
      - series: cairn_disk_up{instance="n1", disk="/dev/sdb"}
        values: 1x4 0x20
    alert_rule_test:
      - { eval_time: 10m, alertname: CairnDiskDown, exp_alerts: [] }
      - eval_time: 20m
        alertname: CairnDiskDown
        exp_alerts:
          - exp_labels: { severity: ticket, instance: n1, disk: /dev/sdb }
            exp_annotations: { summary: "/dev/sdb on n1 does not serve. See 'A disk has failed'." }
  - name: a disk is slow only beside its own kind
    interval: 1m
    input_series:
      - { series: 'cairn_disk_latency_seconds{job="c", kind="hdd", instance="n1", disk="a"}', values: 0.012x30 }
      - { series: 'cairn_disk_latency_seconds{job="c", kind="hdd", instance="n2", disk="a"}', values: 0.015x30 }
      - { series: 'cairn_disk_latency_seconds{job="c", kind="hdd", instance="n3", disk="a"}', values: 0.3x30 }
      - { series: 'cairn_disk_latency_seconds{job="c", kind="ssd", instance="n4", disk="a"}', values: 0.0001x30 }
    alert_rule_test:
      - eval_time: 20m
        alertname: CairnDiskSlow
        exp_alerts:
          - exp_labels: { severity: ticket, job: c, kind: hdd, instance: n3, disk: a }
            exp_annotations: { summary: "a on n3 is far slower than its like. See 'A disk is slow or fails requests'." }
  - name: steady shedding pages, and requests for features that Cairn lacks do not
    interval: 1m
    input_series:
      - series: cairn_s3_requests_total{job="cairn", instance="n1", status="2xx"}
        values: 0+6000x30
      - series: cairn_s3_requests_total{job="cairn", instance="n1", status="501"}
        values: 0+6000x30
      - series: cairn_s3_shed_requests_total{job="cairn", instance="n1"}
        values: 0x10 0+600x20
    alert_rule_test:
      - { eval_time: 10m, alertname: CairnShedsLoad, exp_alerts: [] }
      - { eval_time: 25m, alertname: CairnRequestsFail, exp_alerts: [] }
      - eval_time: 25m
        alertname: CairnShedsLoad
        exp_alerts:
          - exp_labels: { severity: page, instance: n1 }
            exp_annotations: { summary: "n1 is overloaded, and tells clients to slow down. See 'A node sheds load'." }
  - name: damage that stays pages, and damage that is repaired does not
    interval: 1m
    input_series:
      - series: cairn_damaged_objects{instance="n1"}
        values: 0 20x20
      - series: cairn_damaged_objects{instance="n2"}
        values: 0 20x3 0x17
    alert_rule_test:
      - eval_time: 20m
        alertname: CairnDamageStays
        exp_alerts:
          - exp_labels: { severity: page, instance: n1 }
            exp_annotations: { summary: "n1 has damaged objects that are not being repaired, and may have no good copy. Replace no disk, and run `cairn admin status`." }
  - name: disputes page once, however many nodes have them
    interval: 1m
    input_series:
      - { series: 'cairn_disputed_objects{job="cairn",instance="n1"}', values: 0x9 3x10 }
      - { series: 'cairn_disputed_objects{job="cairn",instance="n2"}', values: 0x9 2x10 }
    alert_rule_test:
      - { eval_time: 9m, alertname: CairnObjectsDisputed, exp_alerts: [] }
      - eval_time: 16m
        alertname: CairnObjectsDisputed
        exp_alerts:
          - exp_labels: { severity: page, job: cairn }
            exp_annotations: { summary: "Objects are disputed, so gets and listings of them fail. See 'An object is disputed'." }
  - name: a target that is down raises one ticket, however many nodes have its backlog
    interval: 1m
    input_series:
      - { series: 'cairn_feed_backlog_age_seconds{job="cairn",instance="n1",target="hook"}', values: 0+60x15 }
      - { series: 'cairn_feed_backlog_age_seconds{job="cairn",instance="n2",target="hook"}', values: 0+60x15 }
    alert_rule_test:
      - { eval_time: 9m, alertname: CairnEventsLate, exp_alerts: [] }
      - eval_time: 12m
        alertname: CairnEventsLate
        exp_alerts:
          - exp_labels: { severity: ticket, job: cairn, target: hook }
            exp_annotations: { summary: "Events have waited for ten minutes. Run `cairn admin targets` and `cairn admin status`." }
  - name: a second site that is behind raises its own ticket
    interval: 1m
    input_series:
      - { series: 'cairn_feed_backlog_age_seconds{job="cairn",instance="n1",target="second"}', values: 0+60x20 }
      - { series: 'cairn_replication_lag_seconds{job="cairn",instance="n1",target="second"}', values: 0+60x20 }
    alert_rule_test:
      - { eval_time: 14m, alertname: CairnSecondSiteBehind, exp_alerts: [] }
      - { eval_time: 17m, alertname: CairnEventsLate, exp_alerts: [] }
      - eval_time: 17m
        alertname: CairnSecondSiteBehind
        exp_alerts:
          - exp_labels: { severity: ticket, job: cairn, target: second }
            exp_annotations: { summary: "The second site second lacks writes that are 15 minutes old. Run `cairn admin targets`." }
  - name: a count of the time that lags raises a ticket
    interval: 1m
    input_series:
      - { series: 'cairn_time_in_doubt{job="cairn", instance="n1"}', values: 1x10 }
    alert_rule_test:
      - eval_time: 6m
        alertname: CairnTimeInDoubt
        exp_alerts:
          - exp_labels: { severity: ticket, job: cairn }
            exp_annotations: { summary: "The clocks and the cluster's count of the time differ, so expiry is late or puts fail. See 'The time is in doubt'." }
  - name: only a certificate that is about to expire raises a ticket
    interval: 1m
    input_series:
      - { series: 'cairn_certificate_expiry_timestamp_seconds{instance="n1"}', values: 86400x5 }
      - { series: 'cairn_certificate_expiry_timestamp_seconds{instance="n2"}', values: 8640000x5 }
      - { series: 'cairn_certificate_expiry_timestamp_seconds{instance="plain"}', values: 0+0x5 }
    alert_rule_test:
      - eval_time: 2m
        alertname: CairnCertificateExpires
        exp_alerts:
          - exp_labels: { severity: ticket, instance: n1 }
            exp_annotations: { summary: "The certificate of n1 has less than a week left. Renew it." }
