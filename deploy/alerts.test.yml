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
