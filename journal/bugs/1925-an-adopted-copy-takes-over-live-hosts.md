# A relay on an adopted copy took over the live cluster's hosts

**Found by** a tester of [the announcements](274-hosts-stranded-by-new-addresses.md), which caused it.

**How it showed.** A second cluster ran on copies of the origin's and the relays' folders, with `--adopt` and no TLS, and had other rows published to it.
Both live relays were then stopped for 10 s. Within a second the live host served the copy's rows, and it still did 6 s after its relays had been started again. At `c18d1f92` it served the right rows.
The help of `--adopt` warns against such a use, but a wrong answer to live readers is too high a price for it.

**Cause.** The copy had the live hosts' addresses, took itself for a relay that had moved, and announced itself to them. A host heeds that once none of its relays answers, and the cluster's id is the same.

**Fix.** A relay that is started with `--adopt` forgets the hosts in its folder. The case was played again, and held.

**Cost.** When every origin node and relay has moved, hosts must be given a new `--relay`, as before the announcements.

**Test.** `TestAnAdoptedRelayForgetsTheHostsOfTheOriginal`, which failed without the fix.
