# A table is whole after the first of several imports in turn

**Open, with no evidence to act on.** `TestATableIsNotWholeAfterTheFirstOfSeveralImports` is expected to fail.

In one world a set of files is the whole model. In the other, a second command will bring more. Until that starts, the files and all requests are the same, and the first world must be served.

Three refutations were tried on paper. Numbered shards and indexes do show that files are missing, and are refused already. A wait before the receipt only moves the gap.
A `release complete` after every import would cover it, but no import would then be served by itself. A release gives just that to whoever wants it.
