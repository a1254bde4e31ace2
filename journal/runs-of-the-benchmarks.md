# Runs of the benchmarks

These predate the lab's scenario [`cost`](a-faster-lab.md), which has replaced `Steady` and `RegionCPU`. `8be687e0` still has both.

Measured by the benchmarks in [`bench`](../bench), on virtual machines with 32 AMD EPYC cores and slow memory (489 ns for a random read).
They have few runs each, and some shared the machine with other work: trust the factors, not the digits. The baseline is 71ad8a8, which sends raw rows.

| | target | measured | worse runs | baseline | |
|---|---|---|---|---|---|
| origin CPU for each published row | 8 µs | 23.0, one run | 26.7 to 31.6 with smaller models, on busier or smaller machines | 31.0 | **missed** |
| origin memory ÷ rows, steady | 1.6 | 1.55 at 2 GB, one run | 1.75 at 512 MB | 3.16 at 512 MB | met at 2 GB |
| its growth in a 30-minute cut ÷ `feeds.memory` | 1 | 0.67 | | has no limit | met |
| origin CPU, 100 million rows ÷ 1 million | 1.5 | 1.17 | 1.31 | not run | met, with one run at 100 million |
| one link, coded rows of 128 fp16 | 10 Gbit/s | 6.6 | 6.4; on a busy host, earlier, 4.9 | has no coding | **missed** on one machine |
| the same with 128 fp32 | 10 Gbit/s, never over | 9.96; fullest window 0.994 | on a busy host, earlier, 8.8 | | met |

    export TMPDIR=/dev/shm    # for CPU and memory; leave it out for the disk's figures
    go test ./bench -benchtime 1x -bench Steady -size 512
    go test ./bench -benchtime 1x -bench Steady -size 2048 -speed 12    # allow 100 GB of memory, folders included
    go test ./bench -benchtime 1x -bench Cut -size 512 -speed 15
    go test ./bench -benchtime 1x -bench Link                           # as root
    TMPDIR=/tmp go test ./bench -benchtime 1x -bench Growth -speed 20   # 30 GB of memory, as much disk, 15 minutes

`-freshet PATH` measures another build. All but `Link` run real processes on loopback: three origin nodes, and in each region two relays and a host that is
read 100,000 rows a second. Lookups are checked against what was published, and at the end every host is compared with the model. A run whose trainer falls behind fails.

## CPU

`Steady` is the reference workload with four regions at speed 60: 237,000 rows a second, on about 16 cores. With its folders in memory it leaves out the disk driver's time.
A published row costs the origin 23 µs, each relay 2.6 and each host 2.3, lookups included. At 23 million rows a second, the origin would need about 530 such cores.

| µs for each published row | origin | each relay | each host |
|---|---|---|---|
| before rows' records were brought together (0869b7d) | 27.5, 29.8 | 3.0, 3.3 | 2.2, 2.4 |
| after (bfcfc59), between those two runs | 23.0 | 2.6 | 2.3 |
| the same with `-regions 1` | 17.8 | 3.7 | 3.2 |
| the same on 8 cores, at 384 MB and speed 36: one region; four | 15.4; 27.1, out of cores | 4.0; 3.6 | 4.3; 2.6 |

On those 8 cores at 256 MB, old and new alternately, the origin took 34.1, 34.7 and 33.6 µs before, and 31.6, 30.8 and 30.9 after; with one region, 17.8.
So the gain is 9% there, and the single run above may flatter it. A region adds 2 to 4.5 µs.

Three more runs of the first two lines fell behind while the machine's host was busy, and are void. So is the one with eight regions, which ran out of cores.
With no region connected and uniform writes, a row costs [about 7 µs](older-results.md#origin-scale-out), so the target leaves next to nothing for feeds.

The cause of the miss is [waiting for memory](waiting-for-memory.md): each row is tracked for four regions on three nodes, and sent 1.5 times.
At this speed the bound is 15 real seconds, and the runs in the first three lines had 380 to 940 lookups refused, old and new alike.
A smaller run showed that hosts [rested too much between chores](hosts-that-fell-behind.md). That is fixed, and these runs have not been repeated.

[Other designs](other-designs-for-a-rows-cpu.md) were built since, and measured on 7 cores at 256 MB and speed 30, where a row took 32.4 to 33.7 µs.
Huge pages for the heap, and followers that apply in bulk, save 8% together. A simpler backlog gives 1 to 4% back. The three together have no valid run, and the tables above predate them.

Rows have since gained a checksum. [Old and new in turn](flipped-bits.md#what-it-cost), on the lab's `direct`, that changed CPU by less than the noise:
+6% on the origin, +3% on relays and -3% on hosts. Hosts took 2% more memory.

Fixed costs matter at low rates, and did not fall: they are about a quarter of that figure, and the lab's `direct` at 64 MB, 2,500 rows a second, takes 135 µs a row.

## A region

A relay forwards the coded blocks that it imports, so what it sends does not depend on the precision, and every host decodes. These runs had TLS and folders on a disk,
and "before" sent raw rows inside a region. CPU is from an otherwise idle virtual machine of 32 cores, at 175,000 rows a second, with old and new in turn three times.

| | target | measured | before | |
|---|---|---|---|---|
| Gbit/s that a relay sends to 19 hosts while the other is down, at 3 TB: exact; `auto` | 16 | 8.2; 8.0, one run each | 15.8; 41.4 | met |
| both relays' CPU for each row that enters, without what each host adds | 3 µs | exact 7.2, 7.8, 7.6; `auto` 7.5, 6.7, 7.4 | 10.2, 10.0, 10.1 | **missed** |
| what each host adds to that | | exact 0.50 to 0.56; `auto` 0.41 to 0.46 | 0.79 to 0.81 | |
| a plain host's CPU for each row, which it decodes | 2 µs | exact 2.4, 2.5, 2.5; `auto` 2.6, 2.4, 2.5 | 2.8, 2.8, 2.9 | **missed** |

    go test ./bench -benchtime 1x -bench RegionBytes -size 64 -speed 30
    go test ./bench -benchtime 1x -bench RegionCPU -size 224 -speed 100

Both round to the step that `auto` chooses for the reference workload, and have no lookups.
The table predates two small savings, in system calls and in disk writes. With them, a shared machine of 8 cores gave 5.2 to 7.6 µs for the relays, and 1.5 to 2.2 for a host: under 2 only when it was calm.
Over a third of a relay's CPU is decoding and applying, a fifth is its disk, and a sixth is spent even when no row arrives. More on [forwarding](forwarding-coded-blocks.md), and on [the rest](waking-up.md).

## Memory

At 2 GB an origin node peaked at 1.55 times its rows, a relay at 1.21 and a host at 1.13. That run kept pace, and 895 lookups were refused, probably for the same reason.
The rows and their index are 1.10. An origin adds up to 5 bytes a row for each region, whether or not the row waits, and about 110 MB is fixed.

All the rest is for rows that wait, and **`feeds.memory` limits it**: about 130 bytes for each row and region, and one copy of the old value. Past the limit a
row is *spilled*: it takes under three bits, and later crosses without a base, at 224 bytes in place of 135. Late regions give way first, so a region that is cut off can take the others' room until its rows are overdue. No promise is affected.
`Cut` stops all four regions, with a limit of half the model. The largest origin node went from 1.43 times its rows to 1.77, and was at 1.40 afterwards.
It stays well short of the limit, because followers are charged as if they led and some room is kept for regions that keep up.

A tight limit costs recovery time. The lab's `storm` cuts one region for 30 minutes (64 MB, speed 15, one run each, no violation in any):

| limit ÷ rows and index | ready again after | rise in the other regions' mean |
|---|---|---|
| 2, the default | 16.6 min | 9% |
| 1 | 23 min | 17% |
| 0.5, which is enough for steady state | not in the 40 min that the run had left | 21% |

These runs were made when a waiting row was charged 100 bytes, so a tight limit now binds a little sooner.
The last two miss the targets of 22 minutes and 10%. Give feeds twice the rows if you can, and for [narrow rows](bugs/81-narrow-rows-recover-slowly.md) 512 bytes each, as the default does. If a region is catching up slowly and
`freshet_spilled_rows` stays high, raise the limit or the budget: raw rows alone cannot hold the bound at the reference budget. [More](the-origins-memory.md).

## Growth

`Growth` publishes 160,000 skewed rows a second to a table of 8-byte rows, with one region whose link has room for all. All runs were on a busy machine, with folders on a disk.

| µs for each published row | origin | two relays | host |
|---|---|---|---|
| 1 million rows, two runs | 11.6, 10.4 | 6.3, 6.0 | 3.5, 3.3 |
| 100 million | 13.7 | 7.4 | 4.1 |

The 45 seconds measured are too few to hold a fair share of the large table's checkpoints.

## One link

`Link` runs both ends, and the commits that feed them, on one machine of 32 cores, under TLS. The kernel counts the bytes. It has no Raft, no delay and no skew.

| row | origin nodes × relays | Gbit/s, each run | fullest window ÷ budget | cores | µs a row |
|---|---|---|---|---|---|
| 128 fp32 | 24 × 2 | 9.96, 9.96, 9.96 | 0.994 | 23 | 6.7 |
| 128 fp16 | 24 × 2 | 6.59, 6.42, 6.61 | 0.66 | 29 | 5.0 |
| 128 fp16 | 3 × 2 | 3.05 | 0.31 | 13 | 4.9 |

So the link and its budget work at 10 Gbit/s. With the reference rows that is 9 million a second, and would take 45 cores, which this machine does not have.
A link has a connection for each pair of an origin node and a relay, and one carries 0.5 Gbit/s of those rows, so it also takes 20 pairs.
[More](filling-ten-gigabits.md).

## Disk

Bytes written, by the kernel's count, in `region-power-loss` at 32 MB. They are given as times a node's rows, in a day.

| | exact, three runs | `auto`, two runs | what it writes |
|---|---|---|---|
| a relay | 99 to 115 | 108 to 123 | a log of the coded blocks that it applies, and a checkpoint whenever that log is half the size of the rows |
| a plain host | 0 | 0 | its rows once, at a clean stop |
| a shard of 21 hosts | 198 to 231 | 216 to 247 | |

A relay's writes follow the link's budget, whatever the precision. With 125 GB of rows it writes about 14 TB a day, and needs room for 1.7 times its rows. A plain host needs room for 1.1 times.

An origin node writes 2.5 bytes for each byte published (`Steady` on a disk), which at full size is 420 times its rows a day.
With 100 GB that is 42 TB a day, 490 MB/s, and needs 14 TB of drives rated for three writes a day to last five years.

## Starting again

    go test ./bench -benchtime 1x -bench Fill -size 768 -speed 20
    go test ./bench -benchtime 1x -bench RelayStart -size 256 -speed 40

| | measured, for each row | worked out for a shard of 125 GB |
|---|---|---|
| a relay loads its disk | 2.4 µs of CPU, or 3.4 with `auto` | 85 s from a disk that reads 2 GB a second, with 20 cores |
| a plain host is filled after a crash | 266 bytes; 2.3 µs on its relays, and 3.3 on itself | 12 minutes |
| a region has lost power for 2 minutes | all are ready after 390 to 437 s, or 143 with `auto`, where cards and disks are no limit | 10 minutes with either, through two relays' cards of 25 Gbit/s |

The [journal](a-tenth-of-the-disk-writes.md) has the working.
