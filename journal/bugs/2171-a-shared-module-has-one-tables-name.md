# 2171: A module that two tables share was saved with the name of only one

**Fixed.** A refusal of a sound restart, new with the fix of [2102](2102-embeddings-under-each-others-tables.md). A model that [tested the changes to the adapters](../tries-against-samples-names-and-generators.md) found it.

**How it showed.** Two towers shared their bottom layer, or one embedding went to two tables. The trainer saved right after its mirror, restarted, and cast or trained the weights before `attach`, which refused them. 102c2244 accepted all six such programs.

**Cause.** A module kept one name from its last mirror. That sufficed while all tables had the same, but now the last table's replaced the others'.

**Fix.** It keeps a name for each table that has left it with the same weights.

**Test.** Both cases of `test_a_module_that_two_tables_share_is_saved_with_the_names_of_both` failed without the fix.
