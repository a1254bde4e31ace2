# Huge pages only once they are full

**The problem.** A host may take 1.15 times the bytes of its rows, and the store alone takes 1.10. We believed an idle host of 1 GB to be at 1.14.
In a real cluster with 24 partitions, `freshet-lab serve` found 1.21, and 1.23 under lookups.

We suspected the collector. But the heap was 70 MB, of which 41 are the index, and about 65 MB were in neither the heap nor the rows.
A slab asked for huge pages after its first 32 MB. One is resident from its first byte on, so each mapping wasted most of its last, in each of 24 partitions.

Without huge pages, lookups would walk more page tables. So a slab now maps small pages, and has the kernel make a huge one of each 2 MB once that is
full (`MADV_COLLAPSE`). That costs one more copy of each row when it is first stored. The map of sampled lookups
[went too](chores-beside-lookups.md). Together: 1.135 idle, and 1.14 under lookups.

**What is left** beside the store's 1.10 is about 30 MB, whatever the shard: 15 MB of the program's file, which all processes on a machine share, and the
runtime. So the target is met from about 700 MB up, and missed below: 1.22 at 256 MB. No design of the store would bring a shard of 128 MB within it.

Sixteen lookups of 5,000 rows at once hold their answers in 16 buffers of 2 MB, which took 1 GB to 1.18. With eight sizes of buffer for each power of two it is 1.17, still over.
