# 1426: C and Go rankers could not load a tower whose embedding had `norm_type=inf`

**Fixed.** A model that tested the clients found it.

**How it showed.** `freshet_load` always failed with "invalid character 'I'", even if the ranker did not list that embedding.

**Cause.** Python's `json` writes `Infinity`, which is no JSON.

**Fix.** Such records are stored already, so Go reads the bare word as a string. A C ranker declares `"norm_type": "Infinity"`, as the error of a misfit shows it.

**Test.** `TestARecordMayHaveNumbersThatAreNotFinite` got that error before the fix.
