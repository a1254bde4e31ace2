# The Python client is NumPy and threads

**The problem.** One Python process should publish 500,000 rows a second, which leaves 2 µs for each. We wanted no
compiled extension, so that `pip install` needs no compiler. Timing the steps for rows of 128 weights showed that none is needed:

| step | ns a row |
|---|---|
| rounding and checking: fp32, fp16, bf16, int8 | 60, 298, 297, 516 |
| finding repeated ids, and splitting by group | 14 |
| filling the messages | 82, of which 51 for the ids |

Writing the ids' bytes by hand would save those 51 ns, so they go through the library. Serialising a request once, and not at each
attempt, made no difference that we could measure (497,000 to 505,000 rows a second, against 494,000 to 518,000), and was dropped before it was committed.

Those runs had no TLS and a link so narrow that the origin fed almost nothing. With TLS and a region fed in full, on 11 cores of a busy
machine, the cluster was the limit: 271,000 to 314,000 fp16 rows a second were published, and 745,000 looked up. On 30 quiet cores the same gave 639,000 to 694,000, and a million.
Rows of fp32 are twice the bytes, and miss the target at 380,000; with no region to feed they reached 559,000.

**A wrong guess.** On a busy machine we saw 80,000 to 350,000 rows a second, and blamed the interpreter's lock. The kernel's
scheduling statistics showed that the publishing thread spent half its time waiting for a core, beside the cluster that it was driving.

**Bugs that real clusters found.**

- A lookup failed when one copy had just come back and the other was killed: gRPC was still pausing between attempts to reach the first.
  The last resort is now a fresh connection.
- A lookup of a million rows sent all its requests at once, and the host refused as overloaded. Large lookups now go in waves.
- With a reader's certificate a publisher waited for a leader until it timed out, since no node would say who led. It now reports the refusal.

Go's minimum of two zeros is the negative one and NumPy's may be either, which changes an int8 row's bias. The shared vectors have that case.
