# Two relays under one name can take a host backward

**Fixed,** by the first of the attempts below: [every restarted copy waits for its frontier to pass its start](../one-rule-for-a-restart.md). The promise that a host needs only its relays was withdrawn. What follows was written while that promise stood.

**How it showed.** A relay whose machine seems gone is started elsewhere under its old name. The old process was only cut off. A host serves rows from the new process,
restarts, and reaches only the old one and its old sibling. They vouch for older rows, until the bound has passed.

**Found by** the review that made the list of known bugs, as a lead without a test.

**Cause.** A new address took effect at once, as if the relay had restarted. The [stages](../../internal/model/placement/change.go) that make a new relay wait went by names alone.

**Fix.** A relay is its name at its recorded address, so a move goes through those stages.

- A process imports, and confirms a change, only if the catalog has its name at its address. So the new one waits until an old importer has confirmed the move, or the bound has passed.
- The move ends with a floor above all that the old process imported.
- A restarted host must catch up with the process at the recorded address, and during a move with both.
- Where both reach a node, the one at the recorded address keeps its place. Each used to end the other's connection, without end.

**Tests.** `TestARelayThatWasMovedCannotRestoreAHostFromItsOldAddress`, `TestANewAddressWaitsLikeANewRelay`, `TestARelayThatIsMovedToAnotherAddressImportsThere`, `TestARelayThatHasMovedIsNotDisplacedByItsOldProcess`.

**Cost.** No format has changed.

- A moved relay imports a few seconds later, and for up to a target a restarted host may have to wait for the floor.
- If all of a shard's relays move at once and no old one confirms, they wait out the bound, and the shard refuses by then. [docs/relays.md](../../docs/relays.md#replace-a-relay) says how to skip that.
- A relay stops importing seconds after the origin's files give it a new address, whether or not it has been started there.
- A relay whose own file gives it another address than the origin's files used to work. Now it imports nothing, and [fails `/readyz`](upgrade-with-unlike-addresses.md). Make the files alike before the upgrade.

**What is left, and why.** The second process also has the first one's address, as when a DNS name is pointed at it and some host still resolves the old machine.
`TestAHostDoesNotGoBackwardBetweenTwoRelaysOfOneName` shows that, and is expected to fail. Take a relay whose sibling is out of the origin's reach.

1. To the origin and the new process, this is the same as a relay that has restarted on an empty folder. That one must import: a region whose relays both lose their disks is promised to [refill](../checking-a-refill.md) and go on.
2. To the old process and the empty host, it is the same as a cut with nothing behind it. There the host must answer: it is [promised](../../docs/guarantees.md#2-never-backward) to need only its relays.

Nothing passes between the two sides, so one of them would have to wait out the bound in the ordinary case too. Every loss of both relays' disks, or every restart of a host in a cut, would then be an outage.

**What was built, and how it failed.** The first two make the host wait, and the third the new relay.

| attempt | the bug | what broke |
|---|---|---|
| Every restarted host waits for its frontier to pass its start. Its relays' word no longer restores it. | The test passes, and the argument holds for any folder. | No host can start in a region that is cut off, or while a group has no quorum: `TestAHostIsRestoredByItsRelaysAlone` fails. On a full link each start [takes 227 s for 11](08-fast-restore.md#what-it-cost), and holds back the whole region's hot rows: `TestOnlyAHostThatLacksARelayHurriesTheFrontier` fails. |
| Only a host whose folder remembers no version waits. | The test passes. A host on an old folder would still go backward. | The same two tests, for every new host and every lost disk. |
| A relay on a new folder counts as moved. This was tried in the simulation, with the folder's id put into the relay's address. | It becomes the case that is fixed above, unless the folder was copied. | When both relays lost their disks, they waited out the bound before they imported. The host refused for 2.0 to 2.8 s in each of six worlds with a bound of 6 s. Today it refuses in none. |

`TestAHostIsRestoredByItsRelaysAlone` requires an answer from an empty host in a cut, and this bug's test a refusal, so no change to hosts passes both.
Each attempt turns a plain fault into an outage, to guard against a step that [docs/relays.md](../../docs/relays.md#replace-a-relay) forbids. So none was kept.
That is a choice: the first is sound, and is only the removal of `hostCopy.hasAllThatWasImported`. It is the one to take if that promise is ever withdrawn.
