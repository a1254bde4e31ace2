# The Go reader as a C library

**The problem.** Most production rankers are C++ or Java. Over plain gRPC each would have to write routing, hedging, failover, checksums, the staleness bound and releases again, and could not load a tower at all.

**The choice.** [libfreshet](../libfreshet) wraps the Go client with cgo. A native client would be a third copy of about 3,000 lines of subtle logic. Towers are in the Go client, so Go rankers get them too, and their layout moved from the importer to [one package](../internal/model/tower).

## The interface

Only the chosen forms were built.

| question | choice | why not the other |
|---|---|---|
| Handles | Numbers that are never used twice | A pointer that was freed cannot be checked. |
| Errors | A buffer of the caller's | A thread-local one is lost when Java moves a virtual thread. |
| Tensors | Copied out by name | A pointer into the library would dangle after a refresh, and Go's memory would need pinning. |
| Names | The ranker lists its tensors, and the library checks them | The cluster keeps only a digest. Listing them would need a new row, which no stored tower has. |
| A release | A load gives a new reader that has the towers and stays with their release | With towers apart from readers, a ranker could mix two releases, or score on past the bound, by leaving out one call. |
| A query | It states its format and dimension | A new release may change them, and fp16 and bf16 rows have the same size. |
| Towers in a lossy table | Refused | Python judges each load by which tensors are parameters, and a list of names does not say that. |
| Forks | A flag that `pthread_atfork` sets, read in C before Go is entered | In an earlier trial, a forked child that entered Go hung 20 times of 20. |

A Go panic, and a fault at an unmapped address, become `FRESHET_INTERNAL` on the calling goroutine. Running out of memory cannot be caught, so counts have limits.

## What it costs

`bench/library/run.py` ran a cluster of four shards with TLS, and the caller, on three shared cores of a busy machine. Rows have 256 bytes, and each was checked. Figures are microseconds, as the median of five rounds taken in turns.

| ids | Go: median, CPU | `freshet_lookup` | `freshet_start` and `freshet_wait` |
|---|---|---|---|
| 10 | 175, 130 | 255, 244 | 335, 347 |
| 500 | 393, 283 | 485, 417 | 531, 517 |
| 13,000 | 6,003, 5,067 | 6,265, 5,921 | 5,066, 6,290 |

Other work took the cores during three of the five rounds of 13,000 ids, so those medians are from the two quiet rounds, or for the last column the one. A second run, also disturbed, gave CPU times of 5,048, 5,253 and 5,188.

So a call costs 80 to 90 µs more than from Go, and 110 to 130 µs more CPU. That is half again for ten ids, and within the noise for a whole request. The likely cause is that a goroutine which came from C is tied to its thread, so each wait for a socket hands work between threads. That was not profiled. Giving the lookup a goroutine of its own, as `freshet_start` does, is slower still.

The library has 14 MB. Building it with an empty cache took 90 s of CPU, which CI spreads over all cores before its tests. Its tests take 47 s of one core's lane.

## What was run

`test_c_library.py` builds the C++ example and a C program against a copy of the shipped folder. The Java example was run by hand on OpenJDK 25 against a cluster with TLS, and CI does not run it. Nothing was built on macOS or Arm.

## What was left out

These reasons come from an earlier study of lookups, by arithmetic unless they say otherwise.

- **Python keeps its own reader.** In a trial the library halved its CPU, but a `DataLoader` forks.
- **Pooling on hosts.** A bag of 20 ids over 24 shards saves 7% of the bytes, and rankers would lose scores that equal the trainer's.
- **A cache in clients.** One of 1 GB would hit 10 to 26% of reads of a 3 TB model, and the hottest rows also change most.
- **Shared memory.** A machine holds a 24th of the rows, so it saves at most 4%.
- **The Redis protocol.** A trial host answered `MGET` at 0.8 of its usual rate. But Redis Cluster allows one slot for each, so a request became about 9,100 commands, and callers would lose the bound, versions and checksums.
