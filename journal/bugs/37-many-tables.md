# At about 550 large tables every origin node panicked

## How it showed

With 60 partitions on each node, table 556 could not be published. All three nodes panicked with `cannot map 33554432 bytes`, and again after a restart.

## The cause

Each slab mapped its own memory, and advised the kernel to use huge pages for the part that was full. Different advice cuts a mapping in two, so each slab of over 2 MB took two of the 65,530 that a kernel allows by default.
Unmapping a slab would have left a hole, with the same effect.

## The fix

Slabs take blocks of a few large mappings (`store/blocks.go`). A block is never unmapped: its pages are freed, and it is used again. The advice is taken back once a huge page has been made, and the kernel joins the pieces.
Only a chunk of over 128 MB is a mapping by itself. A slab's first block is 2 MB in place of 32, so that millions of small ones fit in the address space too.
The number of mappings no longer depends on the number of tables, so no table has to be refused.

A cluster of 10,000 tables then did not become ready on four shared cores. Status and the check of a node's file against the catalog were quadratic in the tables. They use maps now.

## Tests

`TestTheTablesOfAnOriginNodeFitInTheKernelsMappings`, `TestSlabsThatComeAndGoTakeNoMappingsOfTheirOwn` and `TestABlockThatIsUsedAgainIsAllZeros`.
With `-heavy`: `TestAnOriginNodeHoldsSixHundredTables` and `TestAClusterHoldsTenThousandTables`.

## What it cost

A kernel before Linux 6.1 no longer makes huge pages of a smaller slab in the background. The first 2 MB of a slab stay in small pages. The effect on lookups was not measured.
Address space, but no memory, stays with the process after a drop.

**Found by** the review that made the list of known bugs.
