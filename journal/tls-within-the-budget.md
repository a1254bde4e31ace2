# TLS within the budget

Every connection needed mutual TLS, on the one port, without a byte that the budget does not count. All figures are from virtual
machines of 8 cores, with a model of 256 MB, and each pair of runs shared a machine.

## Who pays for a handshake

A node answers a handshake before it learns who is calling, so it cannot know which link to charge. Charging afterwards would
let a storm of reconnections through unpaced. So a feed's caller first *knocks* in the clear, with only its site. The handshake
then runs over the budgeted socket, and the certificate must bear the site out. The knock adds no round trip. The true hello goes inside TLS,
where nobody can change it. Feeds use X25519 alone: Go's default adds a post-quantum share of over 1 KB each way, and a node that leads no
group may have only 4 KB a second. gRPC and Raft keep the default.

**A bug that was there before.** The new `handshakes` trial in `TestWire` has 600 connections unseat each other on 1 Mbit/s. It broke the
budget with TLS (peaks of 1.020 and 1.010), and also without (1.056 and 1.019). A caller paid for its SYN, and then waited for another turn to
send its hello. If that never came, the other kernel had answered a SYN that no account heard of. Since 7145df3 the first hello is paid for
with the SYN and sent at once. The unchanged trial then peaked at 0.983 with TLS and 0.982 without.

## What records cost

A record adds 22 bytes. Frames are sealed a turn at a time, so a fast link has full records, and pays 0.13%. In `direct` a link has
8.5 Mbit/s and a record holds one frame of about 6 KB.

| `direct`, seeds 1 to 3 | mean staleness | wire MB | budget peak | origin µs a row | cores of a host |
|---|---|---|---|---|---|
| without TLS | 22.43, 22.47, 22.82 | 831.8, 831.9, 832.0 | 0.9935 | 45.2, 46.3, 53.9 | 0.130, 0.130, 0.148 |
| **TLS** | 22.91, 22.75, 23.20 | 832.3, 832.1, 832.2 | 0.9937 | 46.8, 46.0, 53.5 | 0.128, 0.129, 0.149 |
| TLS, two frames to a record (e7eb293); seeds 2 and 3 | 23.12, 24.66 | 832.6, 832.6 | 0.9936 | | |

The link is full either way, so TLS shows in staleness and not in bytes. We tried to halve the headers by choosing rows a little early.
It was worse: a row then waits for its record to fill and to arrive whole, and at speed 10 each real millisecond counts ten times.
(In seed 3 the lab itself lagged by 1.2 s, so the machine had a part in that figure.)

With TLS, `budget-faults`, `tangle` and `shared-egress-storm` passed, with peaks of 0.993, 0.994 and 0.994. So did all 20 trials of `TestWire`.
Run side by side, they left the one at 1 Gbit/s between 0.994 and 1.002; alone it read 0.994.

## Lookups

From `freshet-lab serve`, in million rows for each CPU second of the host. The first two rows ran one after the other on a machine of uneven speed,
and the last two took turns on another.

| | batches of 100 | batches of 5,000 | p99 when quiet |
|---|---|---|---|
| without TLS | 1.17, 1.23, 1.32 | 1.97, 1.83, 1.86 | 1.08 ms |
| TLS | 0.72, 0.88, 1.12 | 1.62, 1.51, 1.70 | 1.48 ms |
| TLS, a system call for each record | 0.85 to 0.99 | 1.40 to 1.55 | |
| **TLS, one for each write** | 0.98 to 1.11 | 1.47 to 1.62 | |

Go's TLS writes each record of 16 KiB by itself. Gathering them won all ten turns, and raised the medians by 8% and 3%.
That is less than we hoped, and leaves TLS at roughly a fifth of a small lookup and a tenth of a large one.

## What we chose without measuring

- **A certificate names a role, and no address.** Hosts are listed nowhere, and a client needs to know that it has reached *an origin node*:
  with addresses alone, any host's certificate could pose as one.
- **Calls are refused before they are read**, in gRPC's tap. An interceptor runs later, so a reader could have held the origin's places for publishers.
- **A seventh role, `monitor`**, or Prometheus would hold a key that can read the model or change the cluster.
- **No revocation list.** It would have to reach every node, as a new `ca.crt` does, and replacing the authority needs no more code.

## Found on the way

- A host names itself, so it could have taken a relay's name and address and ended that relay's session. A seat now includes the role.
- A publisher with a reader's certificate would have waited for ever for "a leader", because the watch that finds one dropped its errors.
- A refill believes a host. Certificates cannot mend that, so `feeds.refill: off` exists. Its first test passed with the switch
  ignored: the host had no frontier yet, and so tempted no relay.
