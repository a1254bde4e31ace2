# With an exported model, both arms of an A/B test serve one release

**Fixed.** Found by a model that tested the adapters. The arm for v2 gave base's scores.

**Cause.** The export's release overruled the reader's.

**Fix.** A Ranker refuses a reader that names another release or model.

**Test.** `test_an_export_is_refused_for_another_release_than_its_own`.

**Cost.** None.
