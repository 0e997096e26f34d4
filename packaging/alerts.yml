# Example Prometheus rules for nodes scraped as job="vantage".
groups:
  - name: vantage
    rules:
      - alert: VantageDown
        expr: up{job="vantage"} == 0 or vantage_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: VantageUnhealthy
        expr: vantage_healthy == 0 and vantage_ready == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports a problem. Run `vantage doctor` there."
      - alert: VantageIsolated
        expr: vantage_known_offices > 0 and vantage_linked_offices == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no office. Run `vantage doctor` there."
      - alert: VantageOverloaded
        expr: >-
          rate(vantage_streams_overloaded_total[5m]) > 0
          or rate(vantage_connection_failures_total{error="overloaded"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses streams or is refused. Its log names the limit."
      - alert: VantageNearLimit
        expr: vantage_streams / vantage_max_streams > 0.8 or vantage_sockets / vantage_max_sockets > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its streams or descriptors."
      - alert: VantageQueueing
        expr: vantage_link_outbound_queue_seconds{statistic="median"} > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Other traffic fills the uplink queue of {{ $labels.instance }}."
      - alert: VantageSocketDrops
        expr: rate(vantage_socket_receive_drops_total[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks CPU time or UDP buffer space."
      - alert: VantageCertificateExpiring
        expr: vantage_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} was not renewed in time."
