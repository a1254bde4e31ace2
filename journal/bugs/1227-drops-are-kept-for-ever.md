# Dropped tables cost memory for ever, so a cluster can create only 40,000

**Open.**

- **Who found it.** We set the limit in [bug 157](157-retired-releases-use-up-the-catalog.md). A model that tested releases measured the cost.
- **How it showed.** With 32,000 dropped tables in 24 partitions, a relay took 960 MB and 44 s to restart. That is about 1.25 kB for each table in each partition.
- **Cause.** A drop stands for a tombstone of every key. Each copy keeps it in an empty table, and lists it in each session's first frame.
- **Options.** None was built. Raising the limit only raises the cost. A copy could discard every table that its catalog has forgotten, but a restored origin's catalog also lacks tables whose last rows are in the regions, so that would delete what a salvage needs.
  The safe design is a watermark for drops, as the horizon is for tombstones: a receiver below it lists its tables, and drops those that the sender lacks. It changes the feed protocol and the images, and backlogs name tables by numbers that may never be used again.
- **Test.** `TestRetrainingCanGoOnForEver` is expected to fail.
