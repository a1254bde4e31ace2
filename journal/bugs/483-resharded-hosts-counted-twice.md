# Hosts that took other shards after a relay's restart were counted twice

**Fixed.** Found by a model that tested the fixes: status said that 2 of 8 hosts were gone, while all 6 ran.

**Cause.** For [274](274-hosts-stranded-by-new-addresses.md) the origin keeps the census of a relay's last run. That has counts for each shard and no names, so a host that moved was missed in one shard and heard in another.

**Fix.** Against that census, hosts that are new to one shard make up for those that another lacks. So it hides a lost host if another was added meanwhile, which matters only if both relays have lost their folders.

**Test.** `TestHostsThatTakeOtherShardsAfterTheirRelaysRestartAreNotLost`.
