# For the nodes of deploy/meridian.toml: replace the host names as you did there. The alerts need every node.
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
      cert_file: certs/monitoring.crt
      key_file: certs/monitoring.key
    static_configs:
      - targets:
          - us-east-1.meridian.example:7402
          - us-east-2.meridian.example:7402
          - us-east-3.meridian.example:7402
          - us-east-4.meridian.example:7402
          - us-east-5.meridian.example:7402
          - eu-central-1.meridian.example:7402
          - eu-central-2.meridian.example:7402
          - eu-central-3.meridian.example:7402
          - eu-central-4.meridian.example:7402
          - eu-central-5.meridian.example:7402
          - ap-northeast-1.meridian.example:7402
          - ap-northeast-2.meridian.example:7402
          - ap-northeast-3.meridian.example:7402
          - ap-northeast-4.meridian.example:7402
          - ap-northeast-5.meridian.example:7402
          - ap-southeast-1.meridian.example:7402
          - ap-southeast-2.meridian.example:7402
          - ap-southeast-3.meridian.example:7402
          - ap-southeast-4.meridian.example:7402
          - ap-southeast-5.meridian.example:7402
          - sa-east-1.meridian.example:7402
          - sa-east-2.meridian.example:7402
          - sa-east-3.meridian.example:7402
          - sa-east-4.meridian.example:7402
          - sa-east-5.meridian.example:7402
          - witness-1.meridian.example:7402
          - witness-2.meridian.example:7402
