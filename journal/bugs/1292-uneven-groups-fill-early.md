# With uneven groups, ids were refused from 59% of the capacity

**Fixed.** Found by models that tested the origin and releases.

**How it showed.** With 24 partitions in 18 or 20 groups, new ids were refused at about 60% of `origin.capacity`.

**Cause.** Each group had an equal share, though some had two partitions and some one.

**Fix.** A group's share goes by its partitions. So do the warning in status, and the estimate of `release create`.

**Test.** `TestGroupsShareTheCapacityByTheirPartitions`, in which equal shares give each group 134 bytes.
