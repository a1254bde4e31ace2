# Room to rebuild the path of a row

**Problem.** `origin.origin` had 152 methods and 46 fields. A request passed the checks of releases, rollbacks, rescues, guards and expiry, all as methods of that one type. The numbers of the log's 28 kinds of entry were spread over 14 files of `ledger`. The path of a row is about to be rebuilt for speed, and every such change would have met the work on releases and rescues in the same files.

**Decision.** Five moves, none of which changes behaviour.

| move | what it gives |
|---|---|
| Raft's lock and workers to `node/runner` | It knows no ledger |
| Stream, checks, merging and rounds to `node/intake` | It asks the rest of the node through `intake.Node`, so that interface lists every check that a request pays for |
| Kinds, publishes, flags and merged framing to `publishing/entry` | It imports only `model` and `batch`, so a client could encode an entry. Clients, rollbacks and expiry all write through `Ledger.commit` |
| A feed's checks to `Inbound.admit`, and a lookup's to `serving.Shard` | `lookup` imports no `replica` |
| `TestTheDataPathImportsNoReleasesRollbacksOrRescues` | It failed for `undo`, `history` and `catalog` in the intake, and each of those uses moved behind `intake.Node` or back to `origin` |

**Not done, and why.** The bodies of the control entries stay in `ledger`, beside the code that applies them. They use its types, and moving those would have made `entry` import rollbacks and rescues. The intake still imports `ledger`, for outcomes and for the view that guards read. The loop that waits for a mark after a jump of the clocks stays in `lookup`, since `serving` may read no clock.

**Tests.** The first trial of the split dropped seven tests of internals. All seven are back under their names. Two changed their means:

- `TestAPartThatExpiresAfterItWasMergedIsRefusedAlone` proposed to a running origin through fields that are now private to another package. It now proposes to a recording log, and checks the entry's parts and checksum too.
- `TestAReadWaitsForAStalledRequestThatHasJoinedTheLog` moved to `overtaking`, with [the rule](late-writes.md) that it tests.

Eleven mutants were planted again in the moved code.
