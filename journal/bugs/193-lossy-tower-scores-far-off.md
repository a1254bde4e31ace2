# A tower with a raw input in a lossy table scores far off

**Fixed.** Found by a model that tested the limits which the manual admitted. With a year as an input and an `int8` table, scores were off by over a quarter of their deviation.

**Cause.** Limits on weights cannot see inputs.

**Fix.** `attach` refuses any table that would round the module, unless it is given `round_towers=True`. `freshet import` refuses if any weight would change, unless it is given `--round-towers`. Stored towers and exports load as before.

**Test.** `test_a_mirror_rounds_no_tower_unasked`, `test_an_import_rounds_no_tower_unasked`. The tests of lossy towers and of tags in each format now give the option, and assert what they did.

**Cost.** Trainers and imports with lossy dense tables need the option.
