# A failing name server erases the last answer, and a node that starts without one is stranded

**Fixed,** but for a node that has never had an answer on its machine. [Hosts whose relays have all moved](274-hosts-stranded-by-new-addresses.md) are fixed in part.

**Found by** a model that read Go's resolver for what Freshet assumed of it. The second half was [known](../names-and-networks.md).

**How it showed.** The origin's nodes had short names, and their zone gave SERVFAIL. After a cut of 8 s the region got no row until the zone was back.
With the zone down, a cluster whose nodes all restarted was not ready after 25 s.

**Cause.** We took "no such host" for a name server's word that the name was gone. But Go tries each search domain and then the bare name, and reports the bare name's error.
And answers were kept only in memory.

**Fix.** Only another answer replaces an answer. A dial that fails on an old one says why the lookup failed, which is what the old rule was for.
Each node [saves its answers](../../internal/node/namefile/namefile.go), and the map of sites now asks the same book. The region gets its row, and the restarted cluster is ready after 4 s.

| option | verdict |
|---|---|
| `StrictErrors` in the resolver | One failing search domain would then hide names that a later one has. It also misses a second server that knows no private names |
| Use a saved answer after 200 ms, as one of the same run is | A node that was down for a day would call old addresses first, whenever its resolver is slow. It waits for a failure, or for 8 s |
| Use the file wherever the folder is | A restore drill has a copy of the folder, and its names have no answers until its pods are up. It would call the live cluster, whose id it shares. So the file is tied to the machine's name and addresses |

**Cost.** A name that was deleted on purpose is still dialled at its last address, until the process ends, and a node goes on with that after a restart. Every peer is checked by name and cluster id. That [was not enough](1926-a-deleted-name-joins-a-drill.md), and such a name is now forgotten.

**What is left.** A pod that is made anew has another address, and so no saved answers. Clients save none.
The Go client shares the nodes' rule. The Python client asks glibc, which reports a failing zone as a temporary failure under any search list that we tried, so it keeps its answer.
It loses it if a second server denies the name. `getaddrinfo` gives the same error for a deleted name, whose answer [must not be kept](1926-a-deleted-name-joins-a-drill.md), so no mock of it can show the difference.

**Tests.** `TestAFailedLookupLeavesTheLastAnswer` replaces `TestOnlyANameServersWordReplacesAnAnswer`, whose last step demanded the bug. That step failed without the fix. What it checked of the error is now in `TestAFailedDialSaysThatItsNameIsGone`.
`TestAnEarlierRunsAnswerIsUsedOnlyIfNoNameServerGivesOne` and `TestOnlyTheMachineThatSavedTheAnswersReadsThem` test new functions, and so were not run without them. The restart was played on real processes, before and after.
