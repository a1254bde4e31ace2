# docs/kubernetes.md goes through an installation.

# The text of the cluster's freshet.yaml: --set-file config=freshet.yaml.
# It decides how many origin nodes and relays there are, and what their pods are called.
config: ""
# Which of its sites this is: the origin's site, or a region's name.
site: ""

# Where you pushed the image that `make dist` builds.
image: ""
imagePullSecrets: []

# For every pod of the site. An empty name leaves Kubernetes' default.
podAnnotations: {}
serviceAccountName: ""
priorityClassName: ""

# Of each new volume of an origin node or relay. ReadWriteOncePod keeps a node's next pod waiting until the last has ended.
# Kubernetes 1.31, and storage that is not CSI, need ReadWriteOnce. That is no lock, so use it only for disks that one machine alone can reach.
accessMode: ReadWriteOncePod

# The Secrets from `freshet certs --secrets SITE` are called freshet-node-NAME, freshet-host and so on.

origin:
  # The training site's origin nodes. docs/sizing.md gives their memory and disks.
  resources: {}
  storage: 100Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []

relays:
  resources: {}
  storage: 100Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []

hosts:
  # A region's plain hosts. Each shard has a StatefulSet of that many copies. An upgrade to fewer than it has is refused.
  shards: 1
  copies: 0
  resources: {}
  storage: 100Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []

# No two origin nodes, and no two relays, share a value of this label. Nor do all the hosts of a shard.
failureDomain: kubernetes.io/hostname

# These need the Prometheus Operator.
monitoring:
  enabled: false
  # The labels by which your Prometheus selects rules and monitors.
  labels: {}
