# 1591: A restart with an empty vocabulary deleted the live model

**Fixed.** Lost data. A model that tested restarts of trainers found it. `4783cbfe` has it too.

**Symptom.** An embedding began with only its padding row, and grew. Its trainer had `extra_rows="delete"`, to resume from smaller checkpoints. It restarted without one, and hosts were left with none of 500 rows.

**Cause.** Weights need no proof if they change nothing. That was checked for the model's rows, and not for those that the mirror would delete.

**Fix.** A delete is a change, and needs a proof.

**Test.** `test_a_vocabulary_of_only_the_padding_row_deletes_nothing`. Without the fix, `attach` raised nothing.
