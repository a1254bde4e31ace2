# The same TLS and shards for Redis and Valkey

## The problem

`BenchmarkRanking` set four Freshet hosts under TLS against one Redis process without it. A large request then had four servers' cores on our side and one on theirs,
and a small one paid for four calls and for TLS on our side alone. The lab's `serve` had one server on each side, but TLS only on ours.

## What the peers get now

- A process for each shard. The caller divides the keys, and sends every shard a pipeline of MGETs of 512 keys before it reads any answer. Redis Cluster would be slower, since an MGET there may name only one slot.
- A host's certificate, a reader's in the client, TLS 1.3 and AES-128-GCM.

The clients are still go-redis, and redis-py with hiredis, which are what users have. A client that allocated nothing would narrow Freshet's lead.
The lab's `--system redis`, which measures staleness, still replicates without TLS. That saves Redis bytes on the link, so it does not favour Freshet.

## The runs

The product is that of `cce6a6c3`, and the peers are Redis 8.8.0 and Valkey 9.1.0 from conda-forge. Everything shared six cores of a machine of 32, whose load average was 120 to 145.
The first run of each pair also shared them with a linter. **Repeat this on quiet cores:** the times swing fourfold, and only ratios within a line mean much. Every row was checked.

Median milliseconds, with `-turns 3`:

| shards | client | request | Freshet | Redis | Valkey | Freshet, again | Redis | Valkey |
|---|---|---|---|---|---|---|---|---|
| 4 | Go | 1 × 10 | 0.431 | 0.463 | 0.445 | 0.164 | 0.208 | 0.221 |
| 4 | Python | 1 × 10 | 0.794 | 0.473 | 0.597 | 0.497 | 0.302 | 0.307 |
| 4 | Go | 26 × 512 | 11.2 | 17.4 | 20.3 | 5.69 | 8.11 | 9.45 |
| 4 | Python | 26 × 512 | 54.0 | 132 | 98.9 | 8.86 | 19.6 | 20.1 |
| 4 | Go | 100 × 1,000 | 103 | 205 | 190 | 216 | 190 | 237 |
| 4 | Python | 100 × 1,000 | 388 | 998 | 1,294 | 176 | 424 | 408 |
| 1 | Go | 1 × 10 | 0.088 | 0.072 | 0.056 | 0.217 | 0.084 | 0.126 |
| 1 | Python | 1 × 10 | 0.496 | 0.184 | 0.210 | 0.715 | 0.409 | 0.379 |
| 1 | Go | 26 × 512 | 16.5 | 30.4 | 35.4 | 15.8 | 30.5 | 34.7 |
| 1 | Python | 26 × 512 | 18.4 | 44.6 | 45.6 | 15.2 | 38.9 | 39.6 |
| 1 | Go | 100 × 1,000 | 129 | 202 | 226 | 97.3 | 201 | 232 |
| 1 | Python | 100 × 1,000 | 199 | 335 | 316 | 161 | 335 | 346 |

Freshet's rows for each CPU second over the peer's, in three rounds of `serve --parts cost`:

| batch | Redis | Valkey | before, with TLS on Freshet alone |
|---|---|---|---|
| 100 | 1.04, 1.09, 1.10 | 1.34, 1.31, 1.45 | 0.71 to 0.73; 0.86 to 1.02 |
| 5,000 | 1.86, 1.48, 1.63 | 2.05, 2.06, 2.18 | 1.1 to 1.2; 1.6 to 1.8 |

## What changed in the claims

On four shards, Go's lead at 26 × 512 ids falls from 2.3 times to 1.4 to 1.6, and its lag of 5 times at ten ids is gone. A host's core no longer serves fewer rows than Redis's.
We expected the lag at ten ids on one shard to shrink too, and it did not: it is 1.6 to 2.7 times, against 1.5 to 1.9 before. Overloaded cores may make each wake-up dearer, but that was not shown.
