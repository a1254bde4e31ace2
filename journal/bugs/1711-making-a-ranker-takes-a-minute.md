# 1711: Making a `Ranker` took half a minute if its model named `TensorDict`

**Fixed.** The new tests of ordinary models found it: one took 37 s.

**Cause.** The search for ways back to the original model read the bytecode of all the library code that a method could reach.

**Fix.** It stops where [the search for caches](../capture-or-trace.md) does. A way back through a library's own variables is still caught when a call takes it.

**Test.** `test_an_ordinary_model_is_served[takesatensordict]` shows it, by its time alone.
