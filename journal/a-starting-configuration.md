# A starting configuration

`partitions` and `groups` can never change. Their defaults are 24 and 6, the sizing of 3 TB assumed 456, and the guide named neither. So a newcomer found out when it was too late.

| option | verdict |
|---|---|
| Larger defaults | Every small cluster would pay, since each batch is split over all groups. A file without the fields must also keep its meaning. |
| Derive them from a size in the file | A corrected size would then change what can never change. |
| **`freshet plan --write` puts the numbers into a new file** | Chosen. The guide begins with it. |

The limits for a group and a shard are the most that runs on separate machines have carried, rounded up a little for a group. They are arithmetic, and no cluster was started from a file for a large model.
Room to grow is fourfold up to 96 groups, which is the most that has passed. Above that the plan leaves none, since more groups have a cost that is measured and a benefit that is not.
