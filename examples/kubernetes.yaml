# A training site and two regions, each a Kubernetes cluster with a DNS domain of its own. See docs/kubernetes.md.
# A node is called SERVICE-NUMBER, and its address is NODE.SERVICE.NAMESPACE.svc.DOMAIN.
cluster: ranking

tables:
  - {name: users, format: fp16, dimension: 8}
  - {name: shops, format: fp16, dimension: 8}
  - {name: tower, format: fp32, dense: true}

origin:
  site: training
  networks: [10.0.0.0/16] # the pods' range
  nodes:
    - {name: origin-0, address: "origin-0.origin.freshet.svc.training.example:7400"}
    - {name: origin-1, address: "origin-1.origin.freshet.svc.training.example:7400"}
    - {name: origin-2, address: "origin-2.origin.freshet.svc.training.example:7400"}

regions:
  - name: europe
    networks: [10.1.0.0/16]
    relays:
      - {name: europe-relay-0, address: "europe-relay-0.europe-relay.freshet.svc.europe.example:7400", shard: 0/1}
      - {name: europe-relay-1, address: "europe-relay-1.europe-relay.freshet.svc.europe.example:7400", shard: 0/1}
  - name: asia
    networks: [10.2.0.0/16]
    relays:
      - {name: asia-relay-0, address: "asia-relay-0.asia-relay.freshet.svc.asia.example:7400", shard: 0/1}
      - {name: asia-relay-1, address: "asia-relay-1.asia-relay.freshet.svc.asia.example:7400", shard: 0/1}

links:
  - {from: training, to: europe, budget: 10Gbps}
  - {from: training, to: asia, budget: 10Gbps}
