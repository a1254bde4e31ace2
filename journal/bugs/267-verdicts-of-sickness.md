# On busy cores sound nodes are found sick in turn, and some sick ones never are

**Fixed in part.** No relay is found sick for being busy, or for its sender's slowness. One with a slow card is still missed while its way back is full.

**Found by** a model that read the journal for known faults.

**How it showed.** `sick-origin` and `sick-relay` failed millions of rows on busy cores. The nodes that are never found were only read.

**Cause.** The judges go by what a connection carries, which busy cores and a full way back lower too.

- A sender counted against the relay all the time in which rows waited and the budget had room, even if it was itself waiting for a core or a lock. An idle sibling is sent padding, which costs nothing to make, so it was always a witness.
- Being short of CPU was an excuse only if the sibling was short too. One with less to do is not, until it is given the work.

**Fix.** The budget counts the time in which the kernel had nothing to send and the network would have taken more. The judge leaves that out, also from the wait for an echo. A relay's own `SlowToSend` still counts it.
And a relay that is short of CPU says how many cores it keeps busy. If its sibling uses no more, and it does not wait for a core four times as long, it is only busy. Then only lost packets, pauses and total cuts count.

The cores alone were our first rule. But a starved relay that imports every partition passes its sibling few rows, so that one uses even less. Hence the second condition.

**Cost.** A relay whose cores are slower than its sibling's, and as many, looks busy and keeps its work.

**What is left.** Counting a relay as sick when its sibling has a full way back too, and still keeps up, would pass the last test. It was not built: a relay that has only lost its lease looks the same,
and false verdicts there were [the worse bug](262-narrow-way-back.md). `sick-origin` was not played again.

**A busy relay also fell silent.** Its pings waited for a tick that took every partition's lock. [That is fixed](../what-a-relay-spends.md#what-was-serial-on-a-small-machine), with `TestANodeKeepsPingingThroughASlowTickButNotThroughOneThatHangs`.

`sick-relay --size 32MB --regions 2 --shards 1 --seed 9501` was played whole before that fix, on three cores that were 74% busy, and passed. Each of its six faults was named within 32 to 169 s, and for all of its time after that.
Every verdict was against the sick relay. But while that one lost large packets, status also named some other node for 74% of the time, where the target is 10%. That was not traced.

**Tests.** `TestARelayThatIsOnlyBusyIsNeverFoundSick`, `TestABusyRelayIsFoundSickForWhatItsWorkDoesNotExplain` and `TestARelayIsNotFoundSickForItsSendersSlowness`, on the judge and its meter alone.
`TestARelayWithASlowCardIsFoundSickThoughItsWayBackIsFull` is expected to fail.
