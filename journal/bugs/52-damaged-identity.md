# One flipped bit in `IDENTITY` kept an origin node from starting

**How it showed.** The node exited with `IDENTITY is damaged`, though the file `cluster-ID` beside it was intact.

**Cause.** `disk.Claim` gave up on any damage, since the folder could be another origin node's.

**Fix.** The file is a line of JSON and a line with its checksum. If either is what this node would have written, the folder is its own, and it writes the file again.

**Tests.** `TestAnOriginNodeRejoinsWithAFlippedBitInItsIdentityFile`, and `TestOnlyItsOwnerAcquiresAFolderWithAFlippedBitInItsIdentity`, which flips every bit.

**Cost.** None. If both lines are damaged, the node still exits and says to delete the file.

**Found by** the review that made the list of known bugs.
