# An example. List the http_address of every node under targets.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: meridian
    scheme: https
    tls_config:
      ca_file: certs/ca.crt
      cert_file: certs/prometheus.crt
      key_file: certs/prometheus.key
    static_configs:
      - targets:
          - us-east-1.example.com:7401
          - us-east-2.example.com:7401
          - us-east-3.example.com:7401
