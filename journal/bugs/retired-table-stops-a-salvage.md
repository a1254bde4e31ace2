# A retired table stopped the import of a whole salvage

**How it showed.** In step 4 of [the recovery](../../docs/recovery.md#the-origin-is-behind), `freshet import` said `nothing was published: table x is retired`. Hosts went on serving
the backup's values of every table until the operator had named all the others with `--table`.

**Cause.** A salvage was checked like an export, which is a rollback and must not be done in part. But a salvage is merged row by row.

**Fix.** `import` and `redelete` merge the other tables, and have the origin judge a retired table's rows in a dry run. They fail afterwards, and name that table, only if it lacks some.

**Test.** `TestARetiredTableDoesNotStopTheImportOfASalvage`.

**Cost.** An origin node of an earlier release refuses that dry run, so the import then fails part way. `--table` still gets round it.

**Found by** a tester of the operator's tools.
