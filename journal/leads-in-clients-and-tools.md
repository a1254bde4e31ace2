# Two suspected bugs that break no promise

## `init` begins a new cluster if it hears no relay of the old one

If the origin's volumes are missing and every region is cut off, `freshet init` does not refuse. `TestAnInitThatHearsNoOldRelayLosesNoRow` does just that, and publishes to the new cluster.
When the cut heals, the old region refuses lookups and takes none of those rows. Once the origin is back on its volumes, the region serves its old rows again, and an audit finds nothing to mend.

So the mistake costs time, and no row or right answer: what the new cluster acknowledged is in its own folders. To require an answer from every listed relay would
refuse the first `init` of any cluster whose relays are not running yet, and so teach operators to pass `--abandon-regions` always.

## A retry in a rounded table can get a version that its row never had

A publish leaves a row alone because it has those bytes already. Its answer is lost, another publish writes the row, and the retry is then answered with the batch's own version.
`TestAnUnchangedRowKeepsItsVersionAlsoForARetry` has the case.

That version is a true one: as of it, the row had the bytes that were sent, on two disks. Every later state of the row has a higher version, so a trainer that waits for a host to reach it
is neither misled nor left waiting. No host serves it, and no row goes backward. To give the older version instead, each of a writer's last 64 receipts would have to list its unchanged rows,
up to 262,144 of them, in memory and in every checkpoint.

## The others

Of the other leads in the Go client and the tools, three were real: [a read-only volume](bugs/23-salvage-left-rows-out.md) could not be salvaged,
[an export kept damaged files](bugs/06-export-lacks-a-table.md), and [a denied publisher spun](bugs/denied-publisher-spins.md).
