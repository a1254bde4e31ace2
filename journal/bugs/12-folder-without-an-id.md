# An upgraded cluster served the rows of another cluster's folder

**How it showed.** A host was started on the folder of another cluster of the same name, from a release without ids. It took the upgraded cluster's id, and served the other cluster's rows.

**Cause.** Such a folder is adopted by any upgraded cluster, and its files were loaded. A session trusts all that lies below the receiver's frontier.

**Fix.** A relay or host loads no file that was saved without an id, whether or not the folder has one by now ([`checkpoint/legacy.go`](../../internal/storage/checkpoint/legacy.go)).
It starts empty and is filled by its peers. The file stays until the node first saves that partition, and is then renamed to `unknown-partition-*`. `freshet salvage` still reads such files.

**Tests.** `TestAnUpgradedClusterServesNoRowOfAnotherClustersFolder`, `TestAFileFromBeforeIDsIsKeptAndNotLoaded`.

**Cost.** In an upgrade from before ids, each relay and host is filled once more, and needs room for its rows twice until the old files are deleted. Relays that are upgraded one at a time fill from their siblings.
This does not reach a node that still runs the old release, nor an origin node's folder.

**Found by** the review that made the list of known bugs.
