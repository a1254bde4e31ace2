# Run one Prometheus in each site, for that site's nodes: a scrape across a link is outside
# every budget, and a region that is cut off must still be able to raise an alarm.
#
# A relay that serves belongs to the job freshet-relay, and has a host's metrics too.
# alerts.yaml needs these three job names, and a site label. A file of targets looks like:
#   - {targets: ["10.1.0.1:7400", "10.1.0.2:7400"], labels: {site: europe}}
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: freshet-origin
    file_sd_configs: [{files: [targets/origin*.yaml]}]
    scheme: https
    # monitor/ is the folder of that name from `freshet certs`.
    tls_config: &monitor {ca_file: monitor/ca.crt, cert_file: monitor/tls.crt, key_file: monitor/tls.key, server_name: node.freshet}
  - job_name: freshet-relay
    file_sd_configs: [{files: [targets/relay*.yaml]}]
    scheme: https
    tls_config: *monitor
  - job_name: freshet-host
    file_sd_configs: [{files: [targets/host*.yaml]}]
    scheme: https
    tls_config: *monitor
