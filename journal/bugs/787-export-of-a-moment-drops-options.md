# An export of a moment, and a salvage, left a table's options out

**Fixed.** Found by a model that tested the fix of [723](723-rollback-keeps-later-options.md) on the real programs.

- **How it showed.** A model with no tower was replaced by one with `mode="mean"`, and the operator went back with `export --at` and an import. Stand-ins with the undone mode then scored the restored rows, and nothing raised. After a salvage was loaded into a new cluster, nothing was compared either.
- **Cause.** `export --at` was written when a receipt knew only its present options, so it carried none, and its import erased them.
- **Fix.** A receipt that is listed as of a moment has that moment's options. A salvage takes those of its folders' catalog.
- **Test.** `test_an_export_of_a_moment_and_a_salvage_have_the_options_of_their_rows`, which failed first.
