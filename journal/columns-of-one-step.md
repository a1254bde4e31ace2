# Mirroring tables that are sharded by column

TorchRec's planner shards wide tables by column, and `attach` refused those, since no rank has a whole row. An import of such shards already worked: it joins them from the files.

| option | verdict |
|---|---|
| A table in the cluster for each shard of columns, joined by rankers | Not built. It needs no exchange, but the cluster's tables would follow the sharding plan, and a joined row could have columns of two steps. |
| The origin merges parts of rows | Not built. It tears rows too, and would change the log and the API. |
| Each rank's background thread sends its columns to a rank that joins them | Not built. Ranks defer and merge their copies by their own room, so the columns of one step need never meet. |
| An exchange on the device, with no second copy of the table | Not built. No step would wait. But a rank that has no room must read the rows again later, and so must get the others to agree on when. |
| **An exchange into a second copy on the hosts, sharded by row** | Chosen. The mirror follows that copy as it does any shard, so room, pacing, resuming and failures stay local to a rank. |

It costs a float32 copy of the table over all hosts, a wait for the device in each block, and that `attach`, `flush` and `close` become collective. **Its time was not measured.**

- Ranks exchange the ids too, although all shards of a table should see the same. That covers grids, and an edit that only one rank has seen.
- `mark` is not collective. It sets a flag for the next exchange, because trainers often call it on one rank.
- Each exchange names its occasion. A rank that flushes while another ends a block fails on both. If the other is in a collective of training, both wait for PyTorch's timeout.
- After Ctrl-C a rank cannot count on the others. So it keeps a fingerprint of each row that it has sent, and can tell alone whether its columns have changed since.

`test_torchrec.py` runs two ranks on the CPU, with three shards in the order 1, 0, 1, and with all three on one rank. Grids and NCCL have not been run.
`torchrec_rank.py` used to check the refusal, and now checks that table's rows.
