# The field's words in the code

**Problem.** A review of the design found three kinds of word that slow a new reader down. The code had private words for well-known things, such as
"roster" for a Raft group's membership. `Claim`, `Gate`, `Verdict` and `seal` each named three or more unrelated things. And "release" meant a version
of the software, when it was about to be needed for models.

**Decision.** The code's words change, in one pass. Nothing that is stored, sent or named in the manual does.
Earlier entries of this journal keep the old words. Only their links and the names of their tests were brought up to date.

## Old and new

| old | new | where |
|---|---|---|
| release | version of Freshet | comments and messages. A release is now a model's. Locks, buffers and bases are still released. |
| `Node.Release` | `Node.CloseCopy` | `replica` |
| a round releases rows | it selects them | the top-k policy |
| a `lack`, lacked, `LackedSince` | a `pendingRow`, pending, `PendingSince` | `feed` |
| mend, `wire.Mend` | repair, `wire.Repair` | audits, damaged terms and identities |
| mend | heal | the end of a network fault in a test |
| set aside, `group.Aside` | quarantine, `group.QuarantinedState` | lost rows, members that were left out, damaged files |
| withheld | unverified | an origin member's rows |
| withheld | reserved | the subleased part of a lease |
| withheld | refused | the catalog, to a new relay |
| roster | membership | `group` |
| roster | `knownHosts` | `status` |
| patience | timeout | most places |
| patience | hedge delay | both clients' readers |
| `health.Patience`, `route.Patience` | `SymptomTimeout`, `SlowPathTimeout` | |
| `impatient` | `deadlineConn` | `port`, `transport` |

Four words now name one thing each. As a verb of plain English, "claim" stays.

| word | what it still names | what it also named | which is now |
|---|---|---|---|
| `Claim` | a term and a version that it issued | a relay's request to import a partition | `failover.Bid` |
| | | a node's cluster id and standing | `clusterid.Affiliation` |
| | | a node's word on what it leads | `announcement` |
| | | a node's request for its seat | `RequestedID` |
| | | the frontier with which a receiver subscribed | `OpeningFrontier` |
| | | a set's frontier or horizon | watermark |
| | | the oldest rows' share of a link, and a port that is kept | reservation |
| | | locking and signing a folder | `disk.Acquire` |
| `Gate` | whether a frontier is fresh enough to serve from | what holds a node to its budgets | `budget.Limiter` |
| | | what sheds lookups | `admission.Controller` |
| | | the lock around a fork, in Python | `fork_lock` |
| `Verdict` | a finding that a node is sick | what a member found of another's log | `logCheck` |
| | | how a salvaged row compares with the origin's | `ledger.Relation` |
| | | the lab's judgement of an answer, an expectation and a budget | `record.Finding`, `report.Result`, `window.Busiest` |
| seal | a claim under its group's MAC | the checksum of a Raft entry in memory | checksum |
| | | the last frame of a log's segment | footer |
| | | the hash of a tower's layout and weights | tag |
| | | making TLS records | encrypting |

## What kept its name

- **JSON keys** in logs, checkpoints, hellos and Raft's questions: `Roster`, `Claim`, `Verdict` and `Withheld`. These structs were encoded by field name,
  so six fields now have a tag. Without one, an old log's first record would have decoded, with no error, to an empty membership.
- **Protobuf field numbers.** Only names changed, and only in the internal protocols.
- **The API, flags, metrics, status codes and folders,** and the messages that speak of them. So users still read "set aside", "mended" and a tower's "seal".
  Changing those would break alerts and scripts, and gain a user nothing. The cost is three pairs of words, which [ARCHITECTURE.md](../ARCHITECTURE.md#words-in-the-code) lists.
- **The lab's `Roster`,** which is named after its flag `--roster`.
- **`Patience` and `Impatient` in the audit's saved records.** `gob` goes by field name, and has no tags.

## How it was done and checked

Other changes were still being merged, so the rename was a script that could be run again on the newest tree. It split each file into code, comments and
strings, and renamed by package, since one old word had several new ones. Strings changed only by rules of their own, because tests match messages by text.
A mutant followed the rules of the file that it quotes. No test was replaced or deleted.

A new name that shadows another can still compile. So the script reported each function in which two names became one. Every changed string and every
renamed exported field was listed and read, and the Python files compile to the same instructions as before.

What the first run got wrong:

- "Set aside" does not show its tense. Four comments came out like "this start quarantine the log", and were found only by reading.
- A phrase that was meant for a comment also matched the help of `freshet override`. The list of changed strings showed it.
- Three new names were taken: `evict`, `publishTimeout`, and `admission` for a field.

## A second pass: history, epoch, expiry and rounds

These four words each still named three or more things in the Go code. They were renamed once the data path had settled.

| word | what it still names | what it also named | which is now |
|---|---|---|---|
| history | the terms that a copy has followed | how often a receiver reads each row | `priority.ReadRates` |
| | | the recent writes that steer a grid | `recentWrites` |
| | | the old values for rollbacks, inside the origin node | `undoLog` |
| | | a budget's past steps, and the span of a meter | `past`, `coverage` |
| epoch | one opening of a writer | the time for which the intake gathers requests | interval |
| | | a stretch of a relay's log | `fanout.Branch` |
| | | the time between two corrections after a freeze | `freeze.Generation` |
| expiry | a row's `ttl` | a request's time limit | deadline |
| | | dropping old blocks, idle feeds and part of a layer | `trimOldBlocks`, `RemoveIdleRegions`, `FreeIfPassed` |
| round | proposals that share an fsync | saving every group and cutting the log | cycle |
| | | comparing the members' digests | comparison |
| | | when the top-k policy selects rows | `TopKSchedule` |
| | | sending raw rows in place of blocks | pass |

The first plan was to rename `model/history` to `termlog`. That would have touched 18 packages, stored JSON keys and both protocols. Renaming the other meanings touched far less, and a log that has diverged is commonly said to have another history.

**What still has two meanings,** because users or other nodes see the names:

- `origin.history`, `ReadHistory` and the messages about rollbacks mean the undo log, while the messages about recoveries mean the terms. Comments beside those names use the word as they do.
- The feed's field `wants_history` asks for read rates, and the intake's interval is the stage `epoch` in `freshet_publish_stage_seconds`.
- A request's deadline is the API's field `expires`, so a request still "expires". So does a certificate.
- `Digest.Comparison` is sent under the JSON key `Round`.
- "Round" is also plain English for a turn of a loop, and for rounding. Tests kept their names, and the Python client and the lab were left as they were.

As before, the rename was a script. Each changed file was compared with its old self, token by token, to list every changed string and every pair of names that had become one.
