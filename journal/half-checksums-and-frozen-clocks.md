# Half a checksum, and a frozen clock

Two ways to a wrong answer that the documents admitted. One is closed. The other is an assumption that no host can do without.

## A block with half of its checksum

A block that is coded against bases carries a checksum of 64 bits, so that a wrong base is noticed. Early releases sent only 32 of them, and a receiver took that from them:
after a silent divergence, one such block in 2^32 would have passed.

Those releases speak feed protocol 2 or less, and are [now refused](bugs/08-fast-restore.md) when they connect (`TestANodeOfFeedProtocolTwoIsRefused`). Every sender that is left gives the whole checksum
with each block that has a base (`TestABlockWithBasesMustPassBothHalvesOfItsChecksum`). An upper half of zero is still read as none, but a true one is zero only once in 2^32, so the two chances multiply as they should.

## A machine that is frozen with its clock

**Since [fixed](frozen-clocks.md):** the argument below overlooks that a lookup can carry a clock.

A host proves its freshness with its boot clock, which runs on while the process is stopped and while the machine is suspended. A hypervisor can stop that clock too.
The host then wakes with proofs that look younger than they are, and may answer from rows that are past the bound. A relay passes such proofs on to its hosts.

No host can prevent that. Take two runs: in one a lookup comes a second after the host's last Progress, and in the other the machine is frozen for an hour in between.
Its memory, its clocks and the lookup are the same in both, so it answers in both or in neither. To answer in neither, it would have to ask the origin during every lookup,
across the link, and a region that is cut off could not answer at all. So [promise 4](../docs/guarantees.md) assumes a boot clock that keeps time.

Two things would shorten the wrong period without closing it. Neither was built.

| idea | why not |
|---|---|
| Refuse when the wall clock jumps ahead of the boot clock | The wall clock is frozen too, until something steps it. By then a relay has passed its proofs on. And any ordinary step would then cost refusals, where today wall clocks may do anything. |
| Compare clocks with each peer when a connection is made again | It does nothing before the first connection, or in a region that is cut off. It would let one peer's word void a node's proofs. |

Stop a relay or a host before its virtual machine is frozen or snapshotted. After a start it trusts no earlier proof.
