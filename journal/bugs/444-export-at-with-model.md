# Retiring a first release still blocks `export --at --model`

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** The export was refused because a table had been dropped.
- **Cause.** The fix of 414 took the tables that `--model` chose for ones that the operator had named.
- **Fix.** Only `--release`, or `--table` without `--model`, names a retired table.
- **Test.** `TestAnExportOfOneMomentPassesOverARetiredBase`.
- **Cost.** None.
