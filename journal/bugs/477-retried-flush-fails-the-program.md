# A flush that was tried again in atexit still failed the program

**Fixed.** Found by a model that tested the fix of 201, which caused it. The status was 1 with everything published.

**Cause.** Nothing took the first failure back.

**Fix.** A later success of the same mirror does.

**Test.** `test_a_failure_in_atexit_that_is_made_good_keeps_the_status`.
