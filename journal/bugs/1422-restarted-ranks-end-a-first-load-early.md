# 1422: Restarted ranks ended a first load early, and hosts answered "not found" for most of the table

**Fixed.** A wrong answer. A model that tested the clients found it.

**Symptom.** Two TorchRec ranks were killed during a table's first publish, and were started again with the table on the other rank. Within seconds the table had its receipt, and hosts answered "not found" for 3,488 of 4,000 sampled rows.

**Cause.** Group 0 keeps a bit for each rank that has finished. The old rank 0 and the new rank 1 had no rows, and finished at once. Together they passed for the whole table.

**Fix.** Each rank gives a hash of the table's sharding plan, and a new plan forgets the ranks that have finished. Ranks need not talk to each other for that, and one may still start again alone. A Go trainer gives it as `FillingOptions.Plan`.

**Test.** `change_the_plan` in `torchrec_restarts.py`. Without the fix, one rank of a new plan made the table whole.
