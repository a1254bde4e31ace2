# Planted bugs, and what survived

**The problem.** The simulations run the core, and catch nearly anything in it. But they supply their own disk, clock, network and options, so nothing held the real ones to account.
We wrote down 70 small bugs from reading the code, 48 of them in the wiring, and only then looked for tests that catch them.

Each met the tests of its own package, those of its nearest users and simulations, and the two to eight tests of `e2e` that bear on its promise. **23 survived: 21 in the wiring, and 2 in the core.**
The lab's tests were not tried, and would have caught some as root.

| survived | why | now caught by |
|---|---|---|
| 5 in the real disk: no fsync of a file, a folder or a new folder's parent; its error hidden; not awaited | A killed process loses nothing that it wrote. | `strace`: two nodes' fsyncs are slowed, and no publish may be quicker; each write and name must be synced. And an fsync of `/dev/null` must fail. |
| 4 in an origin node's share: all of the budget, no room for others, no egress, no lapse | The tests waited for rows to arrive, and overspending only helps. | Bytes counted between the processes, and the sum of the nodes' shares, through a restart and an edit. |
| 3 in a relay's share: on loan, and after an edit | No test of real processes had links between regions. | The sum of the shares, through a death and a return. |
| retransmissions not charged | The test for it runs only with a flag, as root. | A socket filter, which loses packets with no privileges. |
| 3 in the clock: slow, the wall clock, stops in suspension | The package had no test. | A comparison with the boot clock. |
| 3 bounds: doubled in a host, twice over, and by default | The test *waited* for a refusal, which any bound gives in the end. | One question, when the bound has just passed. |
| 4 other ways to ask: dense layers, scans, a health watch, a relay's `/readyz` | Only sparse lookups were asked. | The same test asks in every way. |

**What that showed.** Our tests wait for conditions so as not to depend on speed. That shows that good things happen, and never that a bad one does not.
A promise needs a check that a slow machine can only help to pass: a publish takes *at least* so long, a host refuses when asked *no sooner* than the bound.

Afterwards we wrote eight more of the same kinds, most of them smaller: a clock two seconds behind, one group too few in a share. The new tests caught all eight as they stood.

**The test cache hid bugs too.** A relay that spent the whole budget first seemed to survive a test that does catch it. `go test` had answered "(cached)".
`e2e` builds the command apart from the test, and imported the nodes to tell the cache so. But the linker drops code that nothing calls, so the test program was the same, byte for byte.
Now `e2e` lists the source folders, which the cache does follow, and `make test` never takes a cached result for a cluster.

**Mutants found holes in the new tests as well.** The test of loans accepted shares that added up for a moment, on their way to 188%. It now waits until they settle.
The test of large lookups allowed every call to be cancelled, and so passed with no limit on their length.

**An overlay, or copies.** We began with `-overlay` in `GOFLAGS`, which needs no copy. The lab moves a node's clock with an overlay of its own, which replaced ours in silence,
so a mutant "survived" that had never been planted. Each job now has a copy of the repository, at the price of compiling it once.

**Not planted.** An origin node that witnesses loans without leading group 0 does harm only when two relays are also cut from each other, which no test of real processes can do without root.
There are no mutants in the Python client. A few mutants are caught only when a test gives up waiting, which takes four minutes each.

## The whole set, after the hot path was rebuilt

**The problem.** `make test` checks only that each mutant's old text is still in the source. Mutants were ported one by one through the rebuild, and never run whole.
All 213 ran at c7ff1788. **209 were caught, 3 survived and 1 did not compile.** No test failed without its bug, and the run found no bug in the product.
We then read the first lines of every failure. **9 of the 209 had been caught for a wrong reason.** 75461777 mends all 13.

| mutant | what happened | now |
|---|---|---|
| `removed-relay-imports-until-its-tick` | It survived. Since 7ddef509 the sender ends a leaving relay's session, so the test no longer reached the relay's own guard. But the sender goes by name. | The test also moves a relay to another address, where only the relay can stop. |
| `link-answers-unmetered` | It survived. The test began to count bytes after its publish had returned. With no limit at all, on busy cores, the 13 MB had crossed by then. | A second window begins before the publish. It encloses the first, and so costs no time. |
| `clock-runs-slow` | It survived twice. Probably a wall clock that gains on the node's now counts as age; we did not trace it. | It names the test that compares the clock with the boot clock. |
| `unwitnessed-group-feeds` | The line had grown at its end, so the old text still matched, and left a syntax error. | Planted again. `make test` now parses each mutated file. |
| `host-answers-while-restoring`, `client-acknowledges-refusal`, `origin-forwards-and-forgets`, `receiver-plants-tables`, `member-acknowledges-before-sync` | Each only caused a panic. The first three hid an error, and the new code then used a result that was nil. | Planted so that the code runs on. The runner counts no failure with a stack trace as a catch. |
| `host-gives-missing-row-no-version`, `host-ignores-refused-scan`, `host-scans-deleted-rows`, `origin-drops-stamp` | A checksum, or a check of the message's form, refused it before the test could judge its content. | Each makes a well-formed, wrong message. |

Every test then failed on its own check, so the wrong catches had hidden no hole.

| commit | which mutants | caught |
|---|---|---|
| c7ff1788 | all | 209 of 213 |
| c20aa853 | those whose own file, source file or test's file had changed since | 59 of 59 |
| 0a896ec2, the final product | all that name a unit test or a simulation | 127 of 127 |
| 0a896ec2 | those of `e2e` with such a change since c7ff1788 | 29 of 29 |

The other 57, all of `e2e`, were last caught at c7ff1788. So no single run of `make mutants` has passed whole.

**Wrong guesses.** `receiver-plants-tables` showed a nil `Sender` in `Copy.Status`, which looked like a race in the product. By reading, the mutant panicked inside `Feed.Open`,
the deferred unlock let the status in, and that second panic was printed first. Planted properly, it shows none.
We expected `member-acknowledges-before-sync` to keep its test under `strace`. Planted without the panic, it had not ended that test after 170 s. A member that acknowledges early
is soon told that the entry is committed, does not find it, and gives up its seat as a disk that went back. So it names a simulation, which sees the entry applied while it is on one disk.

**The runner's cost** (c20aa853). On five cores the old runner ended 10 mutants in 3 minutes, from a half-cold cache. It built every package for each mutant, only to see that the mutant compiles.
It now builds the mutated package, links without the debugger's tables, and passes `-trimpath`, so that the workspaces share a cache. The other 203 took 37 minutes, beside some 35 repeats.
The changes were not timed apart, and the first 10 already had `-trimpath`. Compilers run under `nice`: with 13 jobs on five cores that were never idle, no test failed without its bug.
20 mutants are caught only when their test gives up, after four minutes. A shorter wait would let a starved test pass for a catch, so it stays.

**A test that failed on new seeds.** `TestAGroupMovesToThreeOtherNodesAndBackWithoutAPause` failed 3 of the 50 seeds from 41000. The test was wrong. It measured the silence from time zero,
and on those seeds the founding and the first acknowledgement took 1.24 to 1.39 s, before any move. Since bb839e3f it waits at most a second for that acknowledgement, and then watches with the same limit of a second.
The 400 seeds from 41000 pass.

**Tests changed.** That one was replaced. `TestARemovedRelayTakesNoRowThatFollowsTheNews` and `TestAllLinksTogetherKeepTheEgressBudget` keep their old case, and gain one each. None was deleted.

## A part of them at f3198efd

138 of the 223 were planted, on two to four cores. **136 were caught, 1 survived and 1 did not compile.** The other 85, mostly of `e2e`, were only seen to compile.

| mutant | what happened | now |
|---|---|---|
| `model-certificate-covers-all` | It survived. The Go client has moved to `PublishToNode`, which has its own check, so no test sent a limited certificate to `PublishToGroup`. The product was right. | The test tries both, and `model-certificate-passes-node-streams` plants the other. Both are caught. |
| `history-fills-the-disk` | It left a variable unused. | Planted again, and caught. |

Eight new mutants undo the fixes of bugs 449, 509, 512, 518, 519 and 521, whose tests had not been seen to fail. Each was caught by its own check.
Those tests are of units, so the calls that wire them in are not covered. The fix of 507 was undone by hand, since its test is in Python, and that failed too.
