# A tenth of a row's CPU was Go's monitor thread

**The problem.** Decoding and applying a row takes about 1.1 µs. Yet in `RegionCPU` each relay took about 4, and a plain host 2.6. The targets are 3 for both relays, and 2.

Go's own profiler does not see the runtime's monitor thread, or what the kernel does inside a call. So we used `perf`, on a virtual machine of 8 cores, at 108,000 rows a second.
That machine's speed wandered by half within minutes, more than any gain here. The decoder did not change, so each profile is given as a multiple of the decoder's time in it.

| both relays, over their decoder | before | after |
|---|---|---|
| decoding | 1 | 1 |
| applying | 0.34 | 0.34 |
| the monitor thread | 0.44 | 0.10 to 0.20 |
| the scheduler | 0.41 | 0.30 to 0.44 |
| checkpoints | 0.48 to 0.57 | 0.39 |
| the redo log | 0.22 | 0.21 to 0.28 |
| all else: sockets, TLS, protobuf, ticks, garbage | 1.1 | 1.0 to 1.1 |
| **in all** | 3.95 | 3.5 to 3.7 |
| context switches a second: both relays; a host | 9,000; 2,400 | 5,000; 900 |

There is one profile from before, and four from after, of which the last two have both changes below.

## What gained

**Calls that cannot block no longer tell the scheduler.** In an idle process the monitor thread sleeps. Any ordinary system call wakes it, and it then polls every 20 µs until
the process is idle again. A feed goes from idle to busy hundreds of times a second, and begins each time by reading a socket or the clock. Those calls, writes that find room,
and `TCP_INFO` are now [raw](../internal/network/link/syscall_linux.go). On a host the thread fell from 13% to 2%. What is left on a relay follows its disk.
A node that is busy with lookups keeps the thread awake anyway, and gains less.

**A checkpoint's writes end at multiples of 64 KB.** Each used to be 12 bytes longer, and so began and ended inside a page. Writing them now takes half the time.

## What did not

| | result |
|---|---|
| Writing checkpoints with `O_DIRECT`, a megabyte at a time | 0.39, the same as aligned writes through the cache. It also stops the scan while the disk works. Not committed. |
| A sender rests before it waits for the next block, and not after, so that the block wakes nobody | 5,100 switches a second against 4,900. Not committed. |

We had suspected the tick, which is 2%, and the collector, which is 2 to 4%.

## Where that leaves the targets

`RegionCPU -size 230 -hosts 2`, old and new in turn, in µs for each row. The machine's changes of speed show in both columns: the first new run, and the last old one, met a slow spell.

| | before (047c05f) | after (248db03) | target |
|---|---|---|---|
| both relays, exact | 6.0, 6.0, 7.7 | 7.6, 5.5, 5.2 | 3 |
| both relays, `auto` | 6.6 | 6.7 | 3 |
| a plain host, exact | 1.8, 1.8, 2.3 | 2.2, 1.6, 1.5 | 2 |
| a plain host, `auto` | 2.2 | 2.2 | 2 |

So the runs agree with the profiles' tenth, but could not show it alone. A host meets its target while the machine is calm, as it nearly did before, and misses it otherwise.

**The relays miss theirs, and tuning will not close the gap.** Decoding and applying are over a third of their time, and their disks a fifth. Those alone come to 3 µs on the calm machine.
Both relays decode because both answer lookups, and each must be ready to import. Nothing else in the profile is over a tenth.

**Is the benchmark fair?** The profiles have no comparison in the measured time, and the benchmark now fails if a relay's health changes there. But it overstates fixed costs.
Pings, `Progress` and the logs' syncs are paced by the target for each partition, and its partitions are over a thousand times smaller than production's.
So it now reports the idle cost too. In the first new run, both relays took 129 ms a second when idle, and a host 25. That leaves 6.3 of the 7.6 µs for each further row, and 2.0 of the 2.2.

With four times the model at a quarter of the speed, one run each, a host took 1.6 µs before and 1.3 after. Two relays that fed one host took 7.1 and 5.6.
What that host added could not be told: the two regions differed by -1.2 µs in one run and 1.1 in the other.

**Not measured:** what the raw calls do to lookups' latency, and any rate near production's.
