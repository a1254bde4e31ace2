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

## Wrong statements that the rewrite found

- The runbook advised setting `staleness.bound: off` when every region was near the bound. That happens when the origin has stopped, and a stopped origin cannot pass the change on.
- The Kubernetes page said to restart pods in turn after an upgrade that changes the Raft protocol. The first pod would never become ready.
- The shard benchmark's page gave the reference's figures for `large` as the present ones.
