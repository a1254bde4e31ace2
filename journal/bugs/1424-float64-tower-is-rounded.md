# 1424: A tower's float64 tensors were rounded with no refusal

**Fixed.** A model that tested the clients found it.

**How it showed.** A tower kept the newest event's Unix time in a float64 buffer, and scored by an item's age. The exact `fp32` table moved that time by 60 s, and 50 of 100 clicks were predicted, against 100.

**Cause.** `attach` took `fp32` for lossless, whatever the tensors' types.

**Fix.** It refuses a float64 tensor unless it is given `round_towers=True`, as for any other table that would round its tower.

We thought of refusing only a value that rounding moves by a half or more, so as to spare a mean that came from NumPy. But a time in days passes that test and is still off by a minute, and the buffer is often zero at `attach`. Such a program now needs one `.float()`, which the error and the changelog name.

**Test.** `test_a_tower_with_a_float64_tensor_is_refused_unless_it_may_be_rounded` saw no refusal before the fix.
