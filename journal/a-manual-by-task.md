# A manual by task

**Problem.** The manual had 73,000 words in 39 pages, the README 2,800 and the changelog 11,000. Two reviews, one of the design and one as a user, found the same three faults.

- Pages followed the order in which features were built. Recovering lost data took four pages, and no page said how to take a backup.
- Each fix had added a sentence on its mechanism. A user who wanted to replace a node had to pass 900 words of thresholds for sickness.
- Earlier attempts to stay short had packed sentences until only their writer could read them. "`reopen` can pass a release on a salvage from another restore of the same backup" meant "If you restore one backup twice, `reopen` may accept a model with missing rows."

**Decision.** Every page was written again from the question "what is the reader trying to do?". A fact stayed if a user would act on it. Sentences got longer, and there are half as many words.

| what left | where it went |
|---|---|
| thresholds, queue sizes and the workings of checks | [Details that left the manual](details-that-left-the-manual.md), unchanged, each with the package that is its reference |
| figures of older code, and runs of single scenarios | [Older results](older-results.md), unchanged |
| the lab's and the benchmarks' reference | `lab/README.md`, `lab/scenario/README.md` and `bench/README.md`. These 8,000 words were moved, and mostly not rewritten. |
| tables that repeated an error message and its remedy | one line for each family, since the message gives the rest |
| changelog entries that asked nothing of the reader | nowhere. The commits and this journal have them. |

The known issues have their own page. The README names each that loses data, gives a wrong answer or helps an attacker, and `TestTheReadmeNamesEverySeriousIssue` holds it to that.
`TestSourcesNameOnlyPagesThatExist` now checks the pages that messages and comments name. Nothing had checked those.

## Options that we did not take

- **One page for all changes of nodes,** as the review proposed. Origin nodes and relays have different procedures, and released programs name `docs/relays.md` in a message. Every page that a message names has kept its name.
- **Refusing older data folders,** which would have removed the oldest upgrade steps. Stored data must open, so those steps stay, at the end of the changelog.
- **Words that the messages do not use.** "Receipt", "seat", "sick" and "frontier" have plainer equivalents, but a user meets them in `freshet status`. The manual says each once, with its meaning, and otherwise uses the plain word.

## What a walk through the new pages showed

We followed the guide on one machine, and then took both kinds of backup, restored the origin from its folders, added an origin node and a relay, drained a node, switched a release, and rebuilt an empty origin from a salvage. A second cluster had a region added, its authority and a node replaced, a cold start resumed, a rollback and a drop.

- Our first backup step used `export --at 1m`, which fails in a cluster's first minute and just after a recovery. The plain export is now the step.
- Just after `init`, status has four warnings for some seconds, and just after an import `get` is refused. The guide now says so.
- We had moved "restart the regions on empty folders" ahead of the import into a new cluster. Their hosts would then have answered "not found" until the import began, so the old order is back.
- The warning about `set-aside-N` said "add to the name of each". It now says to rename the folder and salvage it.

The steps for Kubernetes, systemd, upgrades, `ttl` and a change of shards were not walked through. Nor were the PyTorch pages.

## One word, one meaning

| word | now names only | was also | which is now |
|---|---|---|---|
| expiry | a row's `ttl`, and a request's `expires` | how long an answer is good for | `validity` in the Go client, and `validUntil` in `serving` and `lookup` |
| | | removing a host's outdated file | `Cache.RemoveOutdated` |
| history | see below | the row that lists all of a tower's layouts | `allLayoutsID` |

**Left for later,** because the data path was being changed in these packages at the time. [A second pass](vocabulary.md#a-second-pass-history-epoch-expiry-and-rounds) has since done most of it.

| word | where | plan |
|---|---|---|
| history | `model/history`, the list of terms that a copy has followed, with users in 18 packages and in messages | Rename it `termlog`. `timeline`, the word of PostgreSQL, already names the marks in `feed`. "History" then means only `origin.history`, as it does in the manual. |
| history | `priority.History` and `feed/history.go`, which are read rates; `precision.history`, which is recent writes | `ReadRates` and `recentWrites` |
| expiry | a request's time limit, in `intake`, `leader`, the publishers and two messages | `deadline`. The API's field `expires` stays. |
| expiry | blocks that leave a relay's log, and `PartialLayer.Expire`, in `feed` | `trim` |
| rounds | proposals that share a sync in `intake`; checkpoints and comparisons in `group`; raw rows in `feed` | Keep it in `intake`. Use `checkpointPass`, `comparison` and `pass` for the others. |
| epoch | a writer's fence, the intake's batching, a stretch of a relay's log, and freezes | Keep it for writers, where the API has it. |

We read most of the messages that have 24 words or more, and reworded the least clear that no test matches, along with the help of a dozen flags. Comments in the data path have not been read for this.

## What exists only for earlier programs

| leftover | outcome |
|---|---|
| The lab's and the benchmarks' fallbacks for a program without `init`, serving relays or `rollback` | Deleted. Their clients refuse servers that old, so no run could reach them. `--dedicated-relays` stays, as a layout. |
| A node without a seat also said so as a reason for waiting, for earlier versions of `freshet status` | Deleted. Origin nodes of those versions no longer talk to this one. |
| `means_base` and `names_release` | Kept. The clients of `cce6a6c3` send them. |
| The row that holds a tower's current layout | Kept. The `load_dense` of `cce6a6c3` reads it. |
| The chart's refusal to replace one StatefulSet of all origin nodes | Kept. Without it, an upgrade from `172943cd` would stop every origin node and leave their volumes behind. |
| `mergeUnstamped`, short seals, `clusterid.Legacy`, `migrate_dense` and `--layout` | Kept. They open stored data. |
