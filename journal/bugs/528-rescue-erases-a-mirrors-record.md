# A rescue erases a mirror's record of its options

**Fixed.** Found by a model that tested rescues, with a script on the real programs. A `Ranker` that had rightly refused a release then scored wrongly with it.

- **Cause.** Since 429 an import voids the record, and a salvage shared that code.
- **Fix.** A salvage leaves alone a row of tags that has its weights' tag.
- **Test.** `test_a_salvage_leaves_a_mirrors_record_of_its_options`.
- **Cost.** None. Where the salvage has to add the tag, as in a cluster with other partitions, the tower still counts as imported.
