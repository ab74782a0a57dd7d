# Prometheus settings for the three machines of docs/guides/deploy.md. Put alerts.yml beside this file, and
# the token too: baton token --key /etc/baton/key > baton-token
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: baton-gateway
    authorization: &token {credentials_file: baton-token}
    static_configs:
      - targets: ["10.0.0.1:8080", "10.0.0.2:8080", "10.0.0.3:8080"]
  - job_name: baton-directory
    authorization: *token
    static_configs:
      - targets: ["10.0.0.1:2381", "10.0.0.2:2381", "10.0.0.3:2381"]
  - job_name: baton-stage
    authorization: *token
    static_configs:
      - targets: ["10.0.0.1:2810", "10.0.0.1:2811", "10.0.0.1:2812", "10.0.0.1:2813"]
      - targets: ["10.0.0.2:2810", "10.0.0.2:2811", "10.0.0.2:2812", "10.0.0.2:2813"]
      - targets: ["10.0.0.3:2810", "10.0.0.3:2811", "10.0.0.3:2812", "10.0.0.3:2813"]
