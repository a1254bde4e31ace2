# A reader failed rows that hosts would have answered

**How it showed.** In the audit's `halves`, two siblings were cut from each other, so that each was fresh on half of the partitions, and their plain hosts died. Every lookup failed, though every partition had a host.
A milder form, in which one partition was really unserved and the others' rows were left out with it, showed in half of all runs.

**Cause.** A host refuses a call whole, and both clients then sent the same rows to the next host.

**Fix.** A refusal lists the partitions that the host could answer for. Both clients send it those rows again, and only the rest to other hosts.
Leaving out just the one partition that a refusal names would have taken a round trip for each.

**Tests.** `TestALookupGetsEveryRowThatSomeHostCanAnswerFor`, `test_a_lookup_gets_every_row_that_some_host_can_answer_for`, and the audit's `halves` and its checker `partial`.

**Cost.** One more field in `NotReady`, which older clients ignore. A host that refuses looks at each of its partitions.

**Found by** the audit, for the list of known bugs.
