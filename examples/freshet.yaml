# A training site and two regions. Give every origin node and relay a copy, start them, and run `freshet init`.
# Budgets, weights and precisions can be edited, and tables and relays added, while the nodes run.
cluster: ranking

staleness:
  target: 10m # rows are scheduled to arrive within this
  bound: 15m # a host refuses lookups rather than serve older rows

tables:
  - {name: users, format: fp16, dimension: 128}
  - {name: items, format: int8, dimension: 64, weight: 2}
  - {name: tower, format: fp32, dense: true}

origin:
  site: training
  networks: [10.0.0.0/16] # nodes serve only callers of their own site
  nodes:
    - {name: origin-1, address: "10.0.0.1:7400"}
    - {name: origin-2, address: "10.0.0.2:7400"}
    - {name: origin-3, address: "10.0.0.3:7400"}

# Two hosts of each shard are its relays, which also bring its rows into the region. Shard 0/1 is the whole model.
# The other hosts are not listed. Each joins by naming its region, its shard and a relay.
regions:
  - name: europe
    networks: [10.1.0.0/16]
    relays:
      - {name: europe-1, address: "10.1.0.1:7400", shard: 0/1}
      - {name: europe-2, address: "10.1.0.2:7400", shard: 0/1}
  - name: asia
    networks: [10.2.0.0/16]
    relays:
      - {name: asia-1, address: "10.2.0.1:7400", shard: 0/1}
      - {name: asia-2, address: "10.2.0.2:7400", shard: 0/1}

# A budget holds in each direction, and counts every byte on the wire.
links:
  - {from: training, to: europe, budget: 10Gbps}
  - {from: training, to: asia, budget: 10Gbps}
  - {from: europe, to: asia, budget: 10Gbps}
