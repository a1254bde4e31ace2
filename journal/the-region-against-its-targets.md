# The rebuilt region against its targets

The rebuild is in main, and is not finished. This page says what has been seen to work, on which build, and what has not.

| | target | `5d53c00` | now | |
|---|---|---|---|---|
| Gbit/s that a relay sends with its sibling down, at 3 TB: exact; `auto` | 16 | 16; 41 with raw rows | 8.2; 8.0 | [met](forwarding-coded-blocks.md) |
| a shard's disk writes, in copies a day | a tenth | 3,100 | 198 to 247 | [met](a-tenth-of-the-disk-writes.md), at 32 MB |
| a region loses power: ready after; bytes | 1.25 times | 456 to 520 s; 5.7 to 6.6 MB | 390 to 437 s; 5.0 to 5.5 MB | met, at 32 MB on one machine |
| memory of a plain host; of a relay, at 2 GB | 1.15; 1.3 | 1.13; 1.40 | 1.145; 1.18 | met, with 10 hosts |
| a mesh, from 10 minutes after a cut: mean; stalest row | 0.5 s; 10 s | 4 s; 578 s | 0.06 s; 2.6 s | [met](a-mesh-after-a-cut.md) |
| CPU of both relays, for each row | 3 µs | 10.0 to 10.2 | 6.7 to 7.8 | **missed** |
| CPU of a plain host | 2 µs | 2.8 to 2.9 | 2.4 to 2.6 | **missed** |
| p99 of a relay's lookups over a plain host's | 1.5 | | 2.6 to 3.6 on a full link | [**missed**](lookups-on-a-relay.md) |
| `chaos`: `late_share` | two thirds | 17% | 23%, with dedicated relays and the same faults | **missed**, at 32 MB |

## Sick nodes

`sick-origin` and `sick-relay` were run once each at their own 128 MB, at speed 8 on 8 cores, at dbe00e6. No row failed in any run, and the sick node was always named.
**But all four runs failed,** because status also named a healthy node.

| | stalest row | healthy nodes called sick |
|---|---|---|
| `sick-origin`, direct | 693 s | 1 |
| `sick-origin`, mesh | 638 s | 18, and jobs moved too often. The cores were 91% busy and the lab fell behind |
| `sick-relay`, direct | 844 s | 1: the sick relay's sibling |
| `sick-relay`, mesh | 875 s | 2 |

The judgement was then changed, to allow for a shortage of CPU that all nodes share. Three of the runs were repeated at e57e30e, and again no row failed:

| | stalest row | result |
|---|---|---|
| `sick-relay`, direct | 782 s | passed |
| `sick-origin`, direct | 679 s | **failed:** during one fault status named the node in 88% of polls, against 90% |
| `sick-relay`, mesh | 882 s | **failed:** an import moved five times, against four, and twice a relay was still called sick 10 minutes after its fault |

That is little margin under the bound of 900 s.

## `chaos`

At its own size it does not fit 8 cores: `5d53c00` left 21, 23 and 60% late there, with the cores 87% busy. It has not been run on a larger machine.

With serving relays the same seed draws other faults, because the list of nodes differs. So its 45% and 31%, on seeds 1 and 2 at 32 MB, cannot be set beside the old figure.
In seed 1's draw the origin had two nodes under faults for much of the run, and every region passed the bound.

**A wrong guess.** Most late rows were in regions past the bound, so we tried sending cold rows at 60% of the target, and not at 97%. On seeds 1 to 3 that gave 48, 31 and 33%, against 45, 31 and 42%: a gain on one seed of three.
Nor did [restoring a relay in seconds](restoring-a-relay.md) help. The links are idle for a third of the run, and that is where to look next.

## The other scenarios

These passed once with serving relays, on various builds along the way. None has been run at its own size on the final code, unless that size is 128 MB or less.

- At 128 MB and speed 8: `direct` (24.2 s), `shaped`, `lossy`, `storm` (ready after 998 s), `overload`, `leader-failover`, `replace`, `clock-step`, `detour`, `slow-link`, `shared-egress`, `shared-egress-storm`, `cold-region`, `lost-relay`, `uneven-mesh`, and `direct` with `auto`.
- At 32 MB: `starvation`, `tangle`, `disk-faults`, `budget-faults`, `origin-faults`, `refill`, `host-restart`, `relay-failover`, `restart-behind-relay`, `rolling-restart`, `stranded`, `many-hosts`, `tombstones`, `change-relays` and `fleet-few`.
- Not run: `fleet`, `fleet-restart`, `long-cut`, `half-budget`, `budget-drop`, and `direct` with `auto` at speed 1.

`shared-egress` gave 34.3 s, which is 1.42 times `direct`. It was 1.25 times, at 256 MB. That run had 48 partitions, and a link now has twice the connections.

An independent review of the changed tests found two places where they are weaker than before. A plain host has no files while it runs, so the damage that `chaos` does to its disk
usually hits nothing, and so does its full disk in `disk-faults`. Relays still get both. [`disk-faults` has been mended since](tests-that-were-replaced.md#scenarios-that-had-been-loosened). And no benchmark now times lookups beside a checkpoint.
Two planted bugs in the fast restore, `any-lease-is-renewed` and `new-leader-has-no-fence`, survive the simulation's seeds since its world changed. Only scripted tests catch them.
