cluster: ranking
partitions: 12
groups: 3
staleness:
  target: 10m
  bound: 15m
feeds:
  policy: top-k
  top_k:
    every: 1m
    share: 0.05
  coding: delta
  memory: 8GiB
  survive_cut: 5m
  audit_every: 1h
  refill: on
  waiting_weight: 10
tables:
  - name: items
    format: fp32
    dimension: 8
    dense: false
    weight: 2
    retired: false
    precision: auto
    max_step: 2^-8
    max_norm: 12.5
    max_move: 3
    ttl: 30d
    max_expiry_share: 0.5
    releases:
      - name: v2
        max_norm: 20
        max_move: 4
        ttl: 7d
        max_expiry_share: 0.4
        retired: false
models:
  - name: ads
    share: 30%
    staleness:
      target: 2m
      bound: 5m
    tables:
      - name: banners
        format: fp16
        dimension: 4
origin:
  capacity: 4TB
  site: training
  egress: 50Mbps
  history: 30m
  networks:
    - 10.0.0.0/16
  nodes:
    - name: origin-1
      address: 10.0.0.1:7400
    - name: origin-2
      address: 10.0.0.2:7400
    - name: origin-3
      address: 10.0.0.3:7400
regions:
  - name: europe
    networks:
      - 10.1.0.0/16
    relays:
      - name: europe-1
        address: 10.1.0.1:7400
        shard: 0/1
        serve: true
      - name: europe-2
        address: 10.1.0.2:7400
        shard: 0/1
links:
  - from: training
    to: europe
    budget: 1Gbps
tunnel_headers: 80
