# The documented routing is wrong for `users@base`

**Fixed.** Found by a model that wrote a client from `docs/api.md`. About half of its lookups went to the wrong one of two shards.

- **Cause.** The page said to ask for `items@base`, and to hash the name. The product hashes `items`.
- **Fix.** The formula drops that suffix. Changing the product would have moved every stored row.
- **Test.** `test_the_documented_formula_finds_each_rows_partition` runs the page's own lines, and compares each partition with the one that real hosts name.
