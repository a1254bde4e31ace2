# Import and export keep no record of their progress

**The problem.** At 3 TB either takes hours, and will be interrupted. Neither may hold the model, or even its ids (96 GB), in memory.
These options were reasoned about; only the chosen ones were built.

**Where an export reads.**

| option | |
|---|---|
| From hosts | They are up to 15 minutes old, and in another site. |
| One moment, from the origin | The store keeps one value for a row. Keeping the old ones for hours approaches a second copy of the model. |
| **The leaders' rows in order of key, a page at a time** | Chosen. Rows are from different moments, as they are on any host. A place in the listing is a key, so it is good on any leader and in any later run. |

Each file says where the next begins, and gets its name only when it is whole. So the files are the record.

**What an import publishes.** It reads the origin's rows and compares bytes. Comparing versions would spare that read, but plain files have none, and after a rollback
every restored row has a new version and the old value, so a second run would publish them all again. With bytes, running again needs no state. The cost is that it reads everything again.

**Rows created since.** Keeping them leaves rows that only the bad model ever had. Deleting them on any import would let a file with ten rows empty a table.
So they are deleted only when the files are known to be everything: a folder with a manifest, which is refused if it has lost a file.

**Ids go to a nameless file,** sorted out by table and partition, and come back a partition at a time. That finds both the other rows and any id that appears twice,
whatever wrote the files. An export's own order would do the same without the file, but only for exports, and only into a cluster with as many partitions.

**What we got wrong.** The first import of 1,024 MB cost the tool 50 CPU seconds a GB, and comparing alone 5. A batch is checked for repeated ids in a hash table
indexed by the keys' leading bits, and an export's rows are in order of key, so they all fell into one run. At 512 MB, mixing the bits again took the cost from 11 seconds a GB to between 4.7 and 7.5.
In the same change, files came to be read in turns, since each holds one group's rows. Speed rose only from 21 MB/s to 25-32, on a machine so busy that an origin node got under half a core.

**`explain` asks the relays.** The leader's feed already has a belief about each region, for free. But it believes in rows that were lost with a cut link, and has none about a
region that another feeds. So versions come only from relays' answers, which ride on the feed's connection and so within the budget, and a region that is silent is shown as unknown.
We first waited 3 s. On a full link of 100 kbit/s 13 of 14 answers missed that, so it is now 8 s.
