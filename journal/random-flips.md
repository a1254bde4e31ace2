# Flipping bits at random

The tests of [flipped bits](flipped-bits.md) each aim at something that has a check. This one aims at nothing, to see what gets through.

    go test ./e2e -v -run TestRandomFlipsGiveNoWrongAnswer -flip-rounds 8

Each round starts three origin nodes, two relays and a host. A trainer writes and deletes rows of five tables, and every row is looked up again and again on all three nodes that serve.
Ten times a second, one bit flips in one node, in any word that is writable, resident and not zero. A node that crashes is started again.
Each answer must be a published value at its version, and must not go backward. After 100 flips the trainer stops, and once the bound of 10 s has passed a node must have the latest rows or refuse.

| in 68 rounds | |
|---|---|
| flips | 6,800 |
| rows answered and checked | 89.6 million |
| **wrong answers** | **0** |
| repairs that nodes logged | 466 |
| crashes | 98 |
| rounds in which a node still gave no answer 30 s later | 5 |

In two of those five, lookups of one relay timed out. In two, one node's connections failed, once with "unknown certificate authority".
In the last, the whole region refused partition 2 as stale. We did not find the cause of that: the test kept no logs then, and it did not recur in the 38 rounds since it has.
No node notices such a state or restarts itself.

**What this does not show.** The model is about 1 MB, so most flips land in the runtime, in buffers and in garbage. Code is not flipped, nor is a client's memory.
Some moments are known to have no check, but are too short for so few flips to hit: see [their list](bugs/flips-that-nothing-checks.md#what-is-still-under-no-checksum).
The test is off by default for that reason, and because no seed can repeat a run.
