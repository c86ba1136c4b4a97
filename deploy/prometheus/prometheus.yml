global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: fogsum
    file_sd_configs:
      # fogsum node targets > fogsum-targets.json
      - files: [fogsum-targets.json]
