# Limits that the kernel sets

## Long links

**Problem.** A node asked for BBR and ignored a refusal, which the shipped unit gets wherever the module is not loaded. And nothing mentioned the limits on TCP's buffers.
The lab saw neither: its machine has BBR, and its links are narrow.

**Measured** with `BenchmarkLongLossyLink`: one connection, a budget of 100 Mbit/s, 150 ms, and 1% lost each way. One run each, on busy cores.

| buffers | part of the budget used |
|---|---|
| 64 MiB | 0.97, twice |
| `tcp_wmem` 2 MiB; 1 MiB | 0.46; 0.22 |
| `tcp_rmem` 2 MiB | 0.28 |

So a send buffer must hold a little over two round trips, and a receive buffer four.

**Options.** A process cannot raise either limit without `CAP_NET_ADMIN`. Several connections for each pair of nodes would multiply the floors and the pings.
A warning at every start would reach operators whose links never need more. So a connection [reports a setting](../internal/network/link/kernel_limits.go) only while it shows the signs of it.

**A wrong guess.** The receiver at first reported its buffer once the traffic needed all of it. Traffic that the buffer limits stays just under that, so it never did. It now reports at three quarters.

The report of a missing BBR is tested only on made-up readings, since the benchmark runs as root.

## Memory

**Problem.** `feeds.memory` is at least 8 GiB by default, whatever the container allows. A node that was sized for normal running could be killed in a cut.

**Choice.** A limit worked out once from the cgroup's would have to guess what the rows and all else will take. Instead a node reads twice a second what it can still take, and its feeds keep within that.
Only bases give way, so the entries of the waiting rows must still fit. `TestFeedsThatAreCutOffTakeNoMoreThanTheProcessHasRoomFor` checks the feeds' part.

**A run in cgroups.** Each of three origin nodes of a local cluster had a memory cgroup of version 1, and the default `feeds.memory`. They held 1.5 million rows of 128 fp16, which is 384 MB.
Both relays were stopped with SIGSTOP, every row was published twice more, and the relays were woken. Each limit had one run.

| the cgroup's limit | peak resident memory before the cut | through it | the host equalled the trainer after |
|---|---|---|---|
| 4,000 MB | 585 to 597 MB | 1,130 to 1,139 | 12 s |
| 900 MB | 585 to 590 | 829 to 844 | 12 s |
