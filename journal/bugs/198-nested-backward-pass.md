# A nested backward pass has a half-updated tower published

**Fixed.** Found by a model that tested the adapters. 7 of 31 served towers were never the trainer's.

**Cause.** Any change of autograd's task id passed for a new backward pass.

**Fix.** A lower id is an outer pass that has resumed. After a step inside a backward pass, a pass under an autograd function's frame is a nested one. Neither is a safe moment.

**Test.** `test_a_nested_backward_pass_is_no_safe_moment`.

**Cost.** None.
