# Any certificate could fill an origin node's memory

**How it showed.** 150 calls of reflection with a reader's certificate, whose answers were not read, took an origin node from 33 MiB to 1,324. The documents admitted the same of
`Read` and `List`, and of half-sent publishes on streams that had been used.

**Cause.** An origin node took requests of 96 MiB for every method, and only lookups' answers were counted. Unfinished requests were estimated from what their connection had brought,
which could not be done for a stream that waits between publishes.

**Fix.** The estimate is gone. [`metered`](../../internal/network/port/metered.go) follows the frames in both directions, and keeps an account for each stream: requests that no handler has taken,
the running call, answers, and the status. Each of six uses has a limit, in [docs/security.md](../../docs/security.md#a-client-that-hoards). Past it the connection with most loses its calls or,
for what it has not read, the connection. Only a publish may be larger than 1 MiB.

Two things were not obvious. A call that its client has reset is still in gRPC's queue while the socket is blocked, so it stays counted until a later stream has been written.
And gRPC puts any answer of over 32 KiB in a buffer of 1 MiB, so it is counted as that.

**Tests.** `TestUnreadReflectionsTakeLittleOfAnOriginNodesMemory`. `TestAllThatIsHeldForACallerIsBounded` makes eight attacks and looks at the heap; with the limits lifted they hold 79 to 2,105 MB.
`TestAGoodClientOwesNothingOnceItIsAnswered` shows that the accounts do not drift.

At first a closed connection kept its calls, and so its lookups' buffers, which a host gets back only as garbage. The host's test of overload caught that.

**Cost.** A host answered 0.80 million rows for each CPU second in batches of 100 (0.77 to 0.87), against 0.88 before (0.83 to 0.97). In batches of 5,000 it was 1.61 against 1.59.
That is the median of four runs of each, in turn, of `freshet-lab serve --parts cost --size 256MB --rounds 1`. Publishes that wait in a stream's window now count toward the 1 GiB, so an overloaded origin node may cancel some. Both clients retry those.

**Found by** the review that made the list of known bugs.
