# Going back to the newer folders, one node at a time, overwrote them

**How it showed.** The origin had run on a backup until its log was cut. Each node that was restarted on its newer folder was sent a snapshot of the backup's rows.

**Cause.** To the leader the node was only a laggard.

**Fix.** A member takes no snapshot from a leader that lacks its committed entries ([bug 15](15-acknowledged-on-one-disk.md)), and checks the snapshot's own terms too. It says that its log differs, and waits.
The group goes on by itself once all three nodes are on folders of one history.

**Tests.** `TestGoingBackToTheNewerFoldersNodeByNodeKeepsTheirRows`, `TestRestoresAndOverrides`.
The first now expects the first two nodes not to be ready, and has the region cut off while it publishes onto the backup.

**Cost.** No publishes from the second node's restart until the third's.

**What the simulation found.** A newer folder whose only extra entry was not yet known to be committed lost that entry (seeds 204 and 1162). Such a member is now set aside, if the leader knows that it had
acknowledged more, or another node has seen its id with a later log (`TestAFolderThatIsNewerByOnePublishKeepsIt`). [The last case](newer-by-one-publish.md) was fixed later.

**Found by** the review that made the list of known bugs.
