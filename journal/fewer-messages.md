# Fewer messages and wake-ups in the origin

## The problem

A row cost the origin 13 to 16 µs against a target of 9, and 59 to 70 at a low rate against 30. The full shape idled on 20 cores against 8.
System calls were 31% of the last profile and Go's scheduler 13%, so we took the fixed costs of Raft's entries for the cause.

**That guess was mostly wrong, and none of the three targets is met by these changes.** They about halve Raft's messages, which shows most in an idle node.

This is `perf` of three origin nodes at 79,000 rounded rows a second, with one region, on five busy cores. A row took 19 µs, and an entry had 640.

| applying | sending to the region | scheduler and monitor | Raft: receiving; sending | gRPC and checks | the log | the collector |
|---|---|---|---|---|---|---|
| 20% | 18% | 13% | 11%; 9% | 10% | 6% | 1% |

An entry took three writes to a log, eight messages and 46 context switches. But most of Raft's part goes by the byte: encryption, the kernel's copies and checksums.
Sending its small messages was 3%, and one region's writes took as much. So with four regions most system calls are the links'.

## What was kept

| change | by count | timed |
|---|---|---|
| **No append only tells of a commit** (acca4f3d). The next heartbeat does, except for a new leader or membership | 8 messages for an entry become 4. In the simulation, 620 appends with entries came with 600 empty ones, and now with 150 | with the next four |
| **Beats** (the same). One round of heartbeats serves Raft's timer, the lease and the followers' confirmations, for all of a node's groups at once | 27 rounds a second become 10 | |
| **The caller sends** (28f8aef4), with one raw system call for each node. A goroutine takes over only what is large or must wait. Reads take 256 KiB, and not 16 | one wake-up less for each message | sending, from 9.4% of that profile to about 5% |
| **Pulses answer data** (the same) | two nodes that share no group exchange 0.8 frames a second, and not 16 | |
| **Lanes share workers** (the same) | a tick wakes one goroutine, and not one for each group | the five: 19.22 and 19.21 µs a row, one run each. Twelve idle nodes: 2.50 cores, then 2.26 and 1.67 |
| **The collector runs every 32 s** (052a6005), within the same limit on garbage | | 11% of an idle node's profile before, and an eighth as many collections after |
| **Garbage stays out of huge pages** | | that took 9% of an idle node after the last change, 1% of `cost`, and 15% of a short `IntakeCost` |
| **A changed row is told by its first 16 bytes** (b4687eb9). The commit checks it afterwards | one hash less for a row | `BenchmarkFollower`: 946, 900 and 684 ns to 801, 758 and 572. Every row differs early there |
| **A record's checksum is four interleaved CRCs** (a91ca890) | | 14.6 ns against XXH3's 22.7 for 272 bytes. `BenchmarkFollower`: 982, 907 and 739 ns to 946, 900 and 684 |

The machine's speed wandered by half between runs. Programs that ran at the same time on one core could be compared all the same, and `BenchmarkFollower` was run so.

## All together

These include [the changes for many trainers](the-origin-under-many-trainers.md). The new program is e5b38e38 with only those and these, so it lacks all later work on feeds.

| | e5b38e38 | new |
|---|---|---|
| `direct --size 128MB --speed 20 --judge-one-in 64 --warm-up 5m --measure 6m` on 8 cores, in turn: origin µs a row | 53.1, 52.3, 53.2 | 51.4, 51.9, 53.3 |
| its mean staleness, s. The host was busy in the last two pairs | 23.9, 28.2, 31.7 | 23.7, 32.0, 33.3 |
| `cost --size 512MB --speed 40 --precision 2^-11 --budget-scale 10 --real-read-rate 1000`, 24 s on 16 cores: origin µs a row | our time limit cut off all three | 14.3, cut off, 16.7 |
| the same with `--size 256MB --speed 20 --regions 1`, 16 s, **both at once** on five cores: origin µs a row | 24.7, 24.1, 19.4 | 22.5, 22.3, 16.8 |
| its mean staleness, s. The cores were 90, 86 and 67% busy | 0.163, 0.101, 0.036 | 0.205, 0.099, 0.040 |
| its publish p99, ms | 154, 91, 43 | 205, 153, 47 |
| `FullShape -origins 10 -groups 40 -shards 1 -regions 1`, both at once: the idle origin's cores | 1.68, 1.61 | 1.07, 1.15 |
| its publish p99, ms | 448, 607 | 321, 299 |

So a rounded row costs a tenth less, an idle origin a third less, and an exact row at a low rate the same.
**These runs do not rule out a little more delay.** The mean was higher in two pairs of three, and the p99 in all. The first five changes alone gave a mean of 0.106 s against 0.067, in one run each.
If it is real, the likely cause is that one goroutine now encrypts an entry for both followers in turn.

## What failed

**Guessing a slot without a branch** (95052a0e). The search of the index was a tenth of applying, and we blamed mispredicted branches. Counting the lower entries among eight made `BenchmarkFollower`
slower: 695, 632 and 594 ns became 757, 676 and 667. The likely cause is that it always waits for a second cache line. It was removed.

## Not built

| design | why not |
|---|---|
| Let entries gather for some milliseconds | `auto`'s mean staleness grows about as the square of the delay, which is some 20 ms in all |
| Send to the second follower lazily | At most 3% by the profile, and a commit would wait for one follower, not the quicker of two |
| No copies of an entry: Raft's clone, and protobuf's | 0.6% and 0.7% |
| Fewer threads in a quiet node | Twelve idle nodes took 1.57 cores with `GOMAXPROCS=2`, and 1.67 with 32. But a publish's median was 64 ms against 200, on five cores. So some of the full shape's latency may come from 312 runtimes that each believe they have the machine |
| Questions and answers without JSON | 5% of an idle node |
| Slower beats in an idle group | A lease would bear a stall of 300 ms, and not 400 |

## What is left

The scheduler and its monitor kept their 14%, though hand-offs fell. Sockets, timers and the links' senders still wake the threads. No other item is over a tenth.
A row's 264 bytes are encrypted or decrypted five times, and written to three logs, which is a quarter of the profile. Only smaller entries would change that.

## Tests that changed

| test | change |
|---|---|
| `TestGarbageFollowsTheRateOfAllocationUpToItsLimit` | Its case for 4 s of garbage is now one for 32 s, with the same result |
| `forgeInMemory` | It seals its row with the store's own checksum |
| the mutant `origin-vouches-alone` | It plants the same bug in the confirmation that a poll now carries |

`TestAGroupMovesToThreeOtherNodesAndBackWithoutAPause` fails on 3 of the 50 seeds from 41000, and on 4 at e5b38e38. All fail within 1.4 s, since it counts the founding as a pause. It was fixed later: see [planted-bugs.md](planted-bugs.md).
