# One try at breaking restarts, expiries, budgets, frozen clocks and rates

These fixes had been tested only by their authors: [restarts](one-rule-for-a-restart.md), [expiries and checksums](every-publish-expires.md), [budgets and rates](budgets-by-default.md) and [frozen clocks](frozen-clocks.md).
We read each for holes, and tried the plausible ones.

## Frozen clocks

### A host served past the bound

A host and both its relays are frozen together, and the relays restart after the thaw, with their wall clocks still behind.
A caller shows the host a jump. The origin's next mark settled that, on the ground that it had come past a comparison of boot clocks at every hop.
But a new process has nothing to compare with, so nobody aged the host's old marks. In the simulation it served a row that was over twice the bound old.

The simulation could not have shown this. Each of its lookups came from a new caller, whose jump is never settled, whereas a real lookup waits for the mark. A thawed node now has a lasting caller too.

| option | verdict |
|---|---|
| Relays pass the origin's clocks on, and hosts compare with those | Exact, and it survives any restart of a relay. It changes the wire, and every route through another region. Not built. |
| A new relay takes its wall clock's lag behind the origin's for lost time | A relay whose clock is merely slow would age its hosts' proofs. Not built. |
| Settle a jump only when the frontier itself passes it | On a full link every step would cost a target of refusals. Not built. |
| **A relay's marks settle a jump only once the node uses no mark from before it met that process** | Chosen: `Detector.Marked`. |

It costs something only if all of a host's relays have restarted, and a clock jumps by minutes before the frontier has passed their start. The lookups concerned are refused until it has.

### False alarms

A run of `origin-faults` on busy cores had logged a freeze, with no clock frozen or stepped. We found the first two causes below by reading, and have no trace of that run to say which it was.
Each has a test in `freeze/false_alarms_test.go` that failed before its fix.

| cause | aged the proofs by | now |
|---|---|---|
| A ping that is read 8 s late passes for a wall clock that has gone back, and the next for a jump. A mark would settle that, but an origin with no quorum makes none. The sender restarts, and the jump is believed. | 8 s | A sender's wall clock is read as a range, as its boot clock was. |
| A sender is held up between reading its two clocks, so its first ping shows a jump. Its next ping corrects that, but the jump stayed. So did one that NTP undid. | the jump | A sender can take its jump back. |
| An origin node's process restarts with a stepped wall clock, and no other is up to contradict it. | the step | If its boot clock reads what the last process's would, that decides. |

The third also failed `TestALossIsSeenWhateverTheClockSaid` in CI, which now passes unchanged. In the package's own tests each incarnation now has another boot clock, so that they still test a reboot.

The last fix is not for relays. A relay's boot clock may have been frozen with the host's, and then its wall clock is the only sign.
We did not use the kernel's boot id: it needs a field on the wire, and two time namespaces can share one. A rebooted machine passes for the old one only if its uptime matches to within about a round trip.

With all four fixes, `tangle` passed at 12 MB on cores that were 95% busy: no bystander missed a probe, and no node logged a freeze. We did not run `origin-faults`, `clock-step` or the audit's `clocks` again.

### Stale rows, after three faults at once

Both relays are frozen. One restarts with its wall clock still behind, and the other can reach no other site. That one never finds out, and the new one passed its marks on, even to a host that was not frozen.
In the simulation a host served a row that was over twice the bound old. The cases "the same, and the other stranded" and "the same, with no host frozen" show it.

| option | verdict |
|---|---|
| Relays pass the origin's clocks on | It needs a range for each sender, and a rule for each order of meeting. A false correction would spread. Not built. |
| A new relay believes the origin's wall clock against its sibling's | Two slow clocks and a restart would age the hosts' proofs. Not built. |
| A new relay takes no mark from before its start | On a full link its hosts could wait a target for proofs. Not built. |
| **A relay sends a sibling's process no marks until it has had one that settles a jump, from after they met** | Chosen: `Peer.holdsMarks`. Without it both cases fail within their 3 seeds. |
| **A relay's marks settle a jump only as far as its own have** | Chosen too: `Progress.clock_checked_age_ms`. The stranded relay passed on the new one's true marks, and a frozen host let those settle its jump. |

With both, both cases hold on 24 seeds. Without the second, they pass their usual 3 seeds, and the first case fails with `-seeds 192`. So that rule has a unit test of its own.

The field adds 3 or 4 bytes to a Progress inside a region, and none between regions. A restarted relay gets its sibling's marks one origin mark later, and in a cut not until that ends. Rows are not held back.
Its hosts keep the marks that they have: `TestARelayThatRestartsInAShortCutCostsItsHostsNoReadiness`. A relay that hears only a restarted sibling settles no jump for its hosts until its frontier has passed that restart.
We ran no real cluster with these rules.

### Left

- Only read: those two rules hold inside a region. They do not cover the relays of two regions that are frozen together, where one feeds the other.
- If a machine reboots with a wall clock that is ahead, or a relay restarts with one, and no other sender is up for 10 s, the jump is still believed. Nothing then tells it from a freeze.
- Only read: a sender's wall clock counts only when its process is new, so a relay that NTP sets right after a common freeze shows its hosts nothing until it hears the origin.
- Only read: a lookup that waited in a paused host passes for a caller's clock that has gone back. In a cut, that connection's next lookups count the pause twice, and are refused that much sooner.

## Expiries and checksums

Nothing broke. Three tests in `origin/slow_publish_test.go` are new:

- A node that wakes after the deadline of the rows that it was passing on publishes none, though each refusal gives it a newer reading of the leader's clock.
- A publish that takes 10.5 s to send gets through, since the life of a request doubles. An overloaded origin takes the same path, which we only read.
- A read of no ids has its checksum. By reading, so do empty lookups, scans and listings: none has an early return.

We took the fixes out again, and these tests then failed:

| taken out | failed |
|---|---|
| Go refuses a checksum of 0 | `TestAnAnswerWithoutItsChecksumIsRefused`, for all four calls, and `TestAVersionThatFlipsInAnAcknowledgementIsNoticed` |
| Python refuses one | The three `lose_checksum` cases of `test_flipped_answers.py` |
| A Python request expires by its caller's deadline | `test_a_publish_that_was_given_up_on_does_not_land_late[timeout]` |
| Python's `close` waits for that | The same test's `[close]` |

## Restarts, budgets and rates

These we only read, apart from the parser.

- **Restarts.** One line makes a copy restored, and it needs a mark from after the start. We found no way round it but a mark that a freeze has made look young.
- **Budgets.** A caller that nothing places is refused, and open connections are placed again when the file changes. A caller on loopback, or in the subnet of the node that it calls, counts as local.
  So does one from another site that comes through a proxy there, and no address can show that.
- **Rates.** The configuration, `plan` and `import` share one parser. It refused `100 MBit/s` as bytes, and now reads it as bits.
