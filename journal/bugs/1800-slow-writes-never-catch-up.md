# A node with slow writes never caught up, though no group needed it

- **Found by** a model that read [the change](../slow-followers-give-way.md), and then limited one disk of five to 24 operations a second. Each group had 0.26 MB a second, for which that disk had room.
- **How it showed.** The node gave way and handed over its group. All three of its members then fell behind by about 55 of every 65 entries, for as long as the run lasted, which was 45 s. On `bbf1eae2` such disks stayed within half a second.
- **Cause.** A node that no group needs stopped raising its rate while its appends took over 0.3 s, lest it build a queue. On this disk they take that long however small they are. So the rate stayed near its floor of 32 KiB a second.
- **Fix.** It now stops at 1 s. The limit is still lifted only after a prompt trip, so that the node does not take its groups back early. The same run then caught up in 15 s, and stayed current.
- **What it costs.** A group that comes to need a node which is short of bandwidth may find a queue of 1 s, where it was 0.3. A disk whose every write takes over half a second can still stay behind.
- **Test.** `TestANodeWithSlowWritesCatchesUpOnceNoGroupNeedsIt` failed without the fix.
