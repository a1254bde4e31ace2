# A reader dropped healthy rows when other partitions expired in turn

**Fixed.** It cost availability, and gave no wrong answer. The audit's `tombstones --seed 8806103` found it.

An answer is good only as long as its stalest partition. A lookup asked again for rows that had expired while it waited, but only once.
If a second partition passed the bound during that second wait, it took every row of its answer with it, though their host would have served them.

Now an expired answer for several partitions always earns another try, with a request for each partition. All that follows from such a request is marked too,
and earns no further try, so the lookup ends. The Python reader had the same rule, and has the same fix.
`TestPartitionsThatPassTheBoundInTurnTakeNoOthersRows` reproduces it.
