# Publishers called a recorded table unknown, while one origin node was cut off

**How it showed.** One origin node was cut from the other two, but trainers reached it. A table was added and recorded. Of 20 new publishers, 14 in Python and 3 in Go failed with "unknown table". No row was lost.

**Found by.** A tester of the clients.

**Cause.** Both clients believed the first node to answer, as [exports once did](06-export-lacks-a-table.md).

**Fix.** For a name that they do not know, they take the first node that has it. They call it unknown only once every node has denied it, or the others have been silent for 5 s.

**Tests.** `TestATableIsNotUnknownBecauseTheQuickestOriginNodeIsCutOff` and `test_a_table_is_not_unknown_because_the_quickest_origin_node_is_cut_off`.

**Cost.** While an origin node is down, the error for a misspelt table takes 5 s. A client that reaches only the cut-off node still gets that error, and could not publish anyway.
