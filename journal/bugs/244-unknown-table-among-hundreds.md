# With hundreds of tables, an unknown one gave `INTERNAL`

**Fixed.** Found by two models, which tested clients and guards.

**Cause.** The error listed every table, and outgrew the caller's limit on trailers.

**Fix.** It lists twelve.

**Cost.** Nothing.

**Test.** `test_an_unknown_table_has_its_code_among_hundreds`.
