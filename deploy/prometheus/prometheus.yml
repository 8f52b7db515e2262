# The alert rules and the dashboard rely on these job names, and tell clusters apart by the label `cluster`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: blipdb
    static_configs:
      - labels: {cluster: production}
        targets:
          - db1.example.com:9200
          - db2.example.com:9200
          - db3.example.com:9200
          - db4.example.com:9200
          - db5.example.com:9200
  # A router's admin port is on 127.0.0.1 unless `admin_listen` says otherwise.
  - job_name: blipdb-router
    static_configs:
      - labels: {cluster: production}
        targets:
          - app1.example.com:7446
