# A ranking request takes one round trip, and as a rule no gRPC

**The problem.** A request of 26 tables with 512 ids each made 104 calls on four shards. From Python it took 100 to 130 ms, where Redis took 47.
The targets were three times Redis's speed from both languages, and twice its rows for each server core. **All are missed.**

## What we built

1. **`LookupMany`** (dc562cb0). A position now numbers a row across all of a lookup's tables, so the readers' retry logic stayed as it was.
   Columns are packed bytes. Python sorts tables by width, and takes an answer with one copy for each width. Its logic is a coroutine, which a thread drives without ever suspending it.
2. **Direct connections** (2d011481 in Go, 97897a57 in Python). One call at a time, answered on the reading goroutine with one write. Python polls the sockets on the calling thread.

## What each gave

Three runs of each, alternately, on a quiet virtual machine of 32 AMD EPYC cores. `BenchmarkRanking -turns 4` had 16 cores, and two runs of
`freshet-lab serve --size 256MB --rounds 1 --length 2s` had eight each, at the same time. Freshet has TLS and four hosts. Each peer is one process without TLS, with keys of four bytes.

| median, ms | `LookupMany` by gRPC | direct | Redis 8.8 | Valkey 9.1 |
|---|---|---|---|---|
| Go, 1 × 10 | 0.68, 0.77, 0.74 | 0.41, 0.41, 0.45 | 0.06 | 0.05 to 0.06 |
| Python, 1 × 10 | 3.4, 4.0, 4.3 | 0.92, 0.91, 1.06 | 0.23 to 0.29 | 0.24 to 0.28 |
| Go, 26 × 512 | 10.2, 9.2, 10.3 | 9.8, 8.9, 7.4 | 14.2 to 15.9 | 15.8 to 18.2 |
| Python, 26 × 512 | 24.6, 17.4, 17.6 | 9.1, 8.6, 9.3 | 22.5 to 27.0 | 24.0 to 30.6 |
| Go, 100 × 1,000 | 61, 64, 62 | 44, 46, 45 | 90 to 100 | 100 to 112 |
| Python, 100 × 1,000 | 70, 73, 79 | 72, 58, 68 | 169 to 206 | 174 to 201 |

| one host, batches of 100 | by gRPC | direct | Redis 8.8 | Valkey 9.1 |
|---|---|---|---|---|
| million rows for each CPU second | 0.72 to 0.77 | 1.07 to 1.15 | 1.52 to 1.68 | 1.15 to 1.24 |
| p99 when quiet, ms | 1.40, 1.62 | 0.71, 0.68, 0.67 | | |
| while it catches up | 3.26, 2.22 | 1.09, 1.02, 1.01 | | |
| while it applies 50,000 rows a second | 3.68, 4.32 | 4.76, 5.81, 4.13 | | |

One latency run by gRPC passed our time limit. The last line is no better, and may be worse. We have not found out why it is so high on either path.
A relay at a full link was not measured again. The p99 of a ranking request rests on 45 to 136 requests, so it is little more than the worst.

## The limit for a core

A row costs 0.9 µs, and twice Redis would be 0.31. A profile of the direct path, on a busy machine: reading and checking rows 37%, TLS's writing 16%
(its cipher 12%), the kernel's write 17%, reading the request 11%, and the scheduler 5%. So encrypting and sending alone take 0.3 µs.
No change to how rows are read can meet that target under TLS on this machine.

## Wrong guesses

- [We had reckoned](the-cost-of-a-lookup.md) that a protocol of our own would save a quarter of a host's CPU. It saved a third.
- We expected Go to gain most from it, and Python to do without. Python gained most. gRPC hands it each answer across threads, and copies the values on the way.
- Our first runs had the whole cluster on three cores, a tenth or more of whose time the hypervisor took. They showed Freshet slower than Redis, and are void.

## Designs that we did not build

- **Direct connections alone.** A burst, or a retry for each partition, would need as many TLS handshakes, inside the lookup. Backoff, distrust and refusals of other sites would be written twice.
  And a Go caller's dialers and interceptors would stop working. So a pool is small, grows only after an answer by gRPC, and overflows to gRPC.
- **Several calls on one connection.** That needs a reading goroutine and a hand-over, which is what gRPC costs.

## What to try next

[The next round](a-lookup-costs-what-it-wakes.md) took the goroutines out of a small lookup, and gave `asyncio` direct connections.

## Tests that changed

| test | change |
|---|---|
| stand-in hosts in `client`, `e2e/stolen_folder_test.go` and `python/tests` | They answer `LookupMany`, with the same behaviour. |
| tests that flip, delay or refuse an answer by an interceptor | They look for the new call. `TestTheCallForOneTableHasItsOwnChecksum` flips the fields of plain `Lookup`. |
| `FuzzParseRows` | It fuzzes the new answer and a scan's page, in place of the old answer. |
| `test_a_lookup_asks_again_for_an_answer_that_is_damaged` | It keeps to gRPC, whose parser it patches. `test_direct.py` flips a direct answer. |
