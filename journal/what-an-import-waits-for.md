# What an import waits for, and what is left of a row's cost

**The problem.** An import ran at 130 MB/s with half of 32 cores idle, one Python publisher was far from five times its old rate, and a row cost the origin 9 µs with no regions.
Four small changes took 17% off the origin's CPU in an import. **All the targets are still missed, and the import's main wait was not found.**

## The changes

These figures are from three cores of a busy machine.

| change | its own gain | its cost |
|---|---|---|
| **A read takes a copy's lock once for 512 rows** (d6abd811). It took it twice for each, and could wait for a whole publish every time. | `BenchmarkReadBesidePublishes`, 2,000 rows: 14.2, 9.9 and 15.4 ms to 0.70, 0.80 and 0.88 | A publish may wait for 512 rows to be read. |
| **A slab of 32 MB takes each huge page before it is written** (4f4ff065), as a loading one did. | `BenchmarkFill/random`: 1,059, 1,203 and 1,243 ns a row to 628, 903 and 672 | 1 MB a slab on average: 3% at 32 MB, and 1.2% for 2 GB in 24 partitions |
| **A first load does not read the origin's rows** (8f26491c). | Not timed alone. Answering those reads was about 3% of all CPU. The tool's own CPU fell by 28% with this and the first change. | One listing for each partition of a large table |
| **A status report lists the data folder once, not three times** (ad81493d). | By count, two thirds of 1.4% of the origin's CPU in a small `cost` | none |
| **Each trainer allows 3 MiB of garbage, between 64 and 256 MiB** (97a6d021). | `IntakeCost/256x1000`: the collector's share of the origin's CPU fell from 7.6% to 2.3%. | Up to 192 MiB on a node with over 21 trainers |

The last was first tied to the number of goroutines. That took the collector from 7.8 and 7.3% to 3.1 and 2.8%, but a stranger's connections could have raised the limit.
A row's whole cost was too noisy to show a gain: 15.9 to 19.6 µs without either, 12.3 to 18.9 with the first, and 10.3 in one run of the second, which had other changes too.
Raising the limit for every node was turned down. The collector takes under 2% in `cost`, where a member's memory is already at its target.

## On 32 quiet cores

`BenchmarkImport -size 4000` and `publishing.py --seconds 5 --precisions exact`, in turn. "Before" is `f29e27d9`, and "after" is that with the five changes.

| import | MB/s | the origin's CPU, s/GB | the tool's |
|---|---|---|---|
| `62fd7946` | 70, 100, 129 | 135, 93, 93 | 17.6, 15.9, 15.7 |
| before | 159, 167, 147 | 62, 66, 64 | 9.9, 11.5, 10.5 |
| after | 167, 191, 151 | 54, 60, 53 | 7.5, 8.6, 7.4 |
| after, with all files in memory | 198, 209, 205 | 54, 52, 52 | 7.9, 7.4, 7.5 |

| one Python publisher | thousand rows a second | its µs a row | the origin's |
|---|---|---|---|
| `62fd7946` | 674, 703, 700 | 2.14, 2.03, 2.04 | 10.1, 10.0, 9.6 |
| after | 1,192, 1,109, 1,192 | 1.21, 1.25, 1.21 | 7.4, 7.4, 6.9 |
| after, with all files in memory | 1,141, 1,128, 1,242 | 1.28, 1.30, 1.17 | 7.6, 7.2, 7.1 |

Both are 1.7 times the old product, by medians. The import's gain in speed, 5%, is within the noise. The Python client was not changed.

## Wrong guesses

- **That the import waits for its reads.** They did wait, but with no reads at all it is hardly faster.
- **That both wait for the disk.** Three origin nodes and two relays write 5.8 bytes for each byte imported, so this disk's 1.4 to 2.1 GB/s allow 240 to 360 MB/s.
  That is below the target of 500. But without a disk the import gains only a fifth, and the publisher nothing.
- **That making huge pages is a tenth of an import.** `makeHuge` had 15% of all CPU, but most of that was the kernel clearing memory, probably because the virtual machine must first get it from its host. Any new page costs that.
- **That the publisher's window is too small.** It keeps 1.4 cores busy with either product. Its caller's thread takes about 0.7 µs a row, of which 0.4 is rounding, and a row goes every 0.84 µs.
  So that thread is the likely limit. Five times the old rate leaves it 0.29 µs, which needs a C extension or rounding on several threads. No larger window was tried.

## What is left

**The import.** At 60 CPU seconds a gigabyte before the relays' part, 500 MB/s needs more than all 32 cores. Two suspects for the idle ones were not tested.
Coding for the region takes 14% of all CPU, in a few goroutines that hold the locks which applying needs. And the checks of the files and the final listing run while nothing is published.

**A row.** The profile is flat. These are shares of the origin's CPU on separate machines, at 3 million rows a second from 64 trainers, before the changes. Some overlap.

| applying | system calls | coding | allocating | the collector | the scheduler | reading the clock | growing stacks | sealing versions |
|---|---|---|---|---|---|---|---|---|
| 20% | 16% | 6% | 8% | 8% | 5% | 2.4% | 2% | 1.7% |

Sealing only the last version of a merged entry would save most of the last. It was left alone, since a seal is made at once so that no later flipped bit is sealed.

`headroom.Gather` takes 8 to 19% of the origin's CPU in a benchmark of 8 s, and 3% in an import of 30 s. It moves each part of the heap at most once in two minutes, so short runs overstate a row's cost.

No test was replaced or deleted.
