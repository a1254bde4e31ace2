# A flag's size with a comma was read as ten times as much

**Fixed.** Found by a model that looked for the mistake of [284](284-configuration-misread.md) elsewhere. `freshet plan --size 1,5TB` planned for 15 TB. `--memory` and `--file-size` did the same.

**Cause.** The library drops commas, and only the configuration's parser refused them.

**Fix.** The flags use that parser.

**Test.** `TestAFlagsSizeWithACommaIsRefused`.

**Cost.** `1,500MB`, which was read rightly, is refused too, and so is a size of 0.
