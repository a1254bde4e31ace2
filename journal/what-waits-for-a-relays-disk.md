# What waits for a relay's disk

**Problem.** A relay serves a change before its log has it, and gives the log up if too much is waiting. The limit was meant for a disk that hangs, but [healthy disks met it](bugs/1212-log-stops-beside-a-large-tower.md), and a salvage then lacked minutes.

## Layers

| option | verdict |
|---|---|
| Do not count the newest layer | Not built. Two layers in one partition, or two versions within 200 ms, would end the log as before. |
| Raise the limit to a few layers | Not built. Each layer is then copied twice, under the partition's lock, on a node that may have no room for it. |
| Log no layers | Not built. The frontier would claim a layer that the disk lacks. |
| **Queue the store's own bytes, and let a newer version replace a waiting one** | Chosen. The store never writes to a layer, so a waiting layer takes no memory. Six versions of two layers of 5 MB now write 10 MB. |

Replacing is sound because no frontier is logged between the two versions. A repair and an override's new version name the very version that they met, so nothing before them is replaced.

Reading the code showed a further hole. A replay takes a batch of over 512 MB for damage, and nine of the largest layers would have made one.
So one write is now several batches, of about 1 MB or one layer each. The history is in the first and the frontier in the last, and a log that ends between them claims nothing new. The format is unchanged.

## Rows

| option | verdict |
|---|---|
| Stop taking rows until the disk has caught up | Not built. A hung disk would take a healthy relay out of service, for data that the origin still has. |
| A larger fixed limit for each partition | Not built. It is too much for 512 partitions, or too little for one that is busy. |
| **Keep each partition's share, and let it borrow up to half of the node's spare memory, and at most 1 GB** | Chosen. That is about ten seconds of the fastest import. A full node, or a system that does not tell its memory, has the old limit. |

Each log is also written and synced on its own, so a slow sync delays only that log.

## After a stop

A checkpoint now comes 250 ms after the last one began, and ahead of all others. That rest doubles while each new log stops too, up to the usual tenth of a target. So a disk that is too slow for good gets about as many checkpoints as before.

## What it costs

- Large layers now reach the disk, at up to the rate at which they cross the link. A partition's log could hold a tenth of a target of them, which [was a bug](bugs/1540-a-busy-layer-fills-a-relays-disk.md).
- The steps are no longer gathered in a buffer that is used again, so they are garbage of the stream's own size. The two copies that were made under the lock are gone.
- A disk that stalls can take up to 1 GB more memory, and as much again for the write that is under way.
