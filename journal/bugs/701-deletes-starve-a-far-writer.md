# Deletes of a shared row starved a far writer

**Fixed.** Found by a model that tested the rule for [late writes](../late-writes.md). Its author had named the first cause and left it. `cce6a6c3` let such a writer through.

- **How it showed.** A near writer deleted a row in a loop. Two writers 50 ms away got no publish of it through in 30 s.
- **Causes.** A copy cannot yield to a delete, so each one refused it again. And the leader recorded the deletes of requests that were pipelined behind a refused one, although those cannot land. So two pipelines could refuse each other with deletes that never happened.
- **Fix.** A request that is sent behind a refused one is refused too, and is not recorded. A second copy that a delete keeps out reserves its rows: other writers' deletes of them are refused until its next copy arrives. The oldest reservation waits for no other.
- **Tests.** `TestPipelinedWritersGetPastDeletesOfTheirRowAndKeepTheirOrder` on real origin nodes, and `TestASlowTrainerIsNotStarvedByDeletesAndNeverLandsOverOne`, `TestBatchesThatCannotLandOvertakeNobody` and `TestWritersThatWaitForEachOthersDeletesGoByAge`. All four failed first.
- **Cost.** The deleter waits for the far writer's round trip. If that writer dies just then, deletes of its rows wait for 3 s and two of its round trips.

Reserving at the first refusal would save a round trip. But a killed trainer's request is refused once, and would then hold up its successor's deletes.
