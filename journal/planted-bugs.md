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
