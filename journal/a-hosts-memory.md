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

## The heap around the index

With a checksum in each row, 1 GB took 1.154. The index has 10.4 bytes a row, but after a load in key order the heap in use grew by 11.6 to 13.2: its segments were of
many small sizes, and left Go's spans half empty. Segments now hold up to 8,192 keys, so that each has pages of its own, and are rebuilt at 83% full. That gave 10.1 to 10.6, and was no slower.
Go also kept free heap after a load, 30 MB of it on a relay of 128 MB. A node that has become quiet now gives that back.

| one run each, with TLS | a plain host | a relay that serves, with 10 hosts |
|---|---|---|
| 2 GB, before the larger segments: idle; under lookups and writes | 1.143; 1.144 | not measured |
| 1 GB, the same | 1.158; 1.160 to 1.163 | not measured |
| 1 GB, with them | 1.159; 1.164 | 1.19 to 1.22 |

**So a host meets its target at 2 GB, and still misses it at 1 GB.** We expected the segments to save 0.008, and saw nothing of it in a whole host. We do not know why.
Under lookups, garbage may just fill the gaps that they used to leave. The idle figure is read a second after the load, and a host of 128 MB was 11 MB smaller a few seconds later.

The program's file is 20 MB of it. We could have dropped those pages from the count, but they would have stayed in the page cache. Entries of six bytes
would save 0.009 at every size. They would have to read records to split a segment, and to tell more keys apart, and we did not build them.

## At 2 GB, under writes

Three runs on 32 cores, with TLS, lookups and 100,000 rows a second. The peaks are from a sample every 2 s, the first load included.

| | under writes | peak | 5d53c00 |
|---|---|---|---|
| a plain host | 1.143 to 1.145 | 1.147, 1.148, 1.147 | 1.127, with a peak of 1.128 |
| a relay that serves, with 10 hosts | 1.166 to 1.179 | 1.170, 1.181, 1.179 | a peak of 1.39 to 1.40, with 2 hosts and no lookups |

Both targets are met, the host's narrowly: it has grown by 0.017, and rows have gained a checksum in between. Our own time limit ended one of the new runs before its last part, and all three
of the old ones during or just after their writes. The old and the new cluster ran side by side. At 256 MB with 21 hosts a relay took 1.43 to 1.49, and a plain host 1.27 to 1.30.
