# 1321: A Helm upgrade stopped every plain host

Found by a model that ran Freshet from its manual, as a new user would.

**How it showed.** A region had two shards of three hosts. An upgrade for a new image left out `hosts.copies`. Kubernetes deleted all six pods at once, past their disruption budgets, while Helm said that an upgrade removes no node.

**Cause.** The value's default is 0, and the chart wrote it to each StatefulSet's `replicas`.

**Fix.** The chart looks up each set, and refuses to give it fewer replicas than it has. It names the value that would keep them. No other value can stop a node: sets of other shards are kept, and all the rest change only a template, which restarts nothing.

Keeping the larger number without a word was the other option. The alert on missing pods and the spreading of a shard would then have followed a number that is not the set's. An upgrade that forgets this value has probably forgotten others too.

**Cost and limits.** To have fewer hosts, an operator first scales the sets. `kubectl` then shares that field, so Helm 4 needs `--force-conflicts` to raise it again. `helm rollback` renders nothing and `helm template` sees no cluster, so neither can refuse. An upgrade that leaves out `hosts.shards` too stops nothing, and adds an empty set of one shard.

**Test.** `TestAnUpgradeThatWouldStopHostsIsRefused`, on a real control plane. It was seen to fail without the fix.
