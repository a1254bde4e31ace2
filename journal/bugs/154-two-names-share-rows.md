# Two tables whose names collide in 44 bits share their rows

**Fixed.** Found by a model that tested guards and bad input, with a script on the real programs.

- **Cause.** Nothing compared identities.
- **Fix.** The parser and the catalog refuse the second name.
- **Test.** `TestNoTwoTablesGetOneIdentity`, `TestTwoNamesWithOneHashAreRefused`.
- **Cost.** A pass over the tables for each one that is added.
