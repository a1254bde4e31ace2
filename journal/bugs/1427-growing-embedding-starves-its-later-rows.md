# 1427: A growing embedding starved its later rows, and its first load ended without them

**Fixed.** A wrong answer. A model that tested the clients found it.

**Symptom.** An embedding of 120 million weights gained ten rows with each step. After 70 s hosts had none of the trained rows near its end, while `mirror.behind` stayed under 4 s. During a first publish the table got its receipt, and hosts answered "not found" for 164 of 940 sampled rows.

**Cause.** Each growth moved the cursor to the new rows, so that they would go first. It then wrapped to row 0, and had lost its place. Laps count only how many rows were read, so reading the first rows again passed for a whole lap.

**Fix.** The cursor keeps its place, and each open lap grows by the rows gained. The new rows are marked as a step's are, so they still go first.

**Test.** `test_a_growing_table_is_read_to_its_end_and_is_behind_until_then`. Without the fix the first lap ended with the rows from 100 on unread.
