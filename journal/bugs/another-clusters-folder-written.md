# A node wrote to a folder of another cluster

**How it showed.** `TestFoldersOfAnEarlierClusterAreKeptOut` failed now and then, with "the folder of europe-relay-1 was changed". No row was touched.

**Found by** `make mutants`, where that test failed without its planted bug. A loop that stopped a new cluster just after its first publish then showed which file had changed.

**Cause.** A copy can have a frontier before it has had a mark above zero. The file `known` then lacks that partition. At the next start the frontier stands in for it,
and the node saved that as news, though it had been refused by every peer.

**Fix.** A node writes `known` only if it has a peer, or knows more than it did once it had loaded.

**Test.** `TestANodeThatMeetsNobodyLeavesItsFolderAlone`. The cluster test is unchanged.

**Cost.** None is known.

**Tried against the fix,** by a tester who did not write it: a killed relay's folder was started with no peer in reach, also with `EIO` on `known`, `seals` or `catalog`. No file changed in the second after it had loaded.
