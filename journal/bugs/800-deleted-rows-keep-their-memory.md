# Deleted rows keep their memory on relays and origin nodes

**How it showed.** Nine in ten of a table's rows were deleted to make room for another table. Every node grew as if they had stayed.

**Cause.** A table's slab reuses its free slots, but never returns them.

**Fixed** on plain hosts, which [move rows into the free slots](../a-node-stops-before-its-memory.md#the-memory-of-deleted-rows). `TestAHostGivesBackTheMemoryOfDeletedRows`.

**Open** on relays and origin nodes, whose backlogs and logs name rows by slot. Next would be to move only the rows that no feed has pending and no log names.
Until then, restart the node. `TestARelayGivesBackTheMemoryOfDeletedRows` is expected to fail.
