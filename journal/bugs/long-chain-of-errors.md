# A long chain of errors left a mirror running

**How it showed.** A mirror's block was left by the last of 2,000 `RuntimeError`s, each the context of the next, as a loop of retries can make them. It ended with `RecursionError`, and the mirror's thread ran on.

**Found by** a tester of [the fix for an error that leads back to itself](error-out-of-its-group.md).

**Cause.** The search for a request to stop called itself for each link.

**Fix.** It is a loop.

**Test.** `test_a_long_chain_of_errors_ends_the_mirror_as_its_first_does`.

**Cost.** None.

**Tried against the fix.** On 50,000 random graphs of errors, with groups and cycles, the loop answered as the recursion did. Its time grows with the square of the chain: 1.6 s for 20,000 links.
