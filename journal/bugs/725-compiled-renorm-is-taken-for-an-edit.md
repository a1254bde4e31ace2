# A renorm in compiled code is taken for an edit

**Open.** Found by a model that ran ordinary loops under [the rule on edits](../undeclared-edits.md), which caused it. These loops ran before that rule.

A lookup under `max_norm` writes to its weight. The mirror allows one write for each call that it hears, and hears none inside compiled code. So a compiled function's pass, or an evaluation of a compiled model, has the next safe moment raise. The message names remedies that work.
Allowing any change that a renorm could explain was not built: it would give up the count of writes for such tables.

**Test.** `test_a_renorm_in_a_compiled_function_is_no_edit` is expected to fail.
