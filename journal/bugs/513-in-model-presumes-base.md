# `InModel` answered from the old release beside relays on old disks

**Fixed.** Found by a model that checked a record of clients' requests. While v2 was live, `in_model("base")` of a new reader answered from base, and went on doing so after the faults had ended.

**Cause.** The fix of 153 marked a release as presumed in `Live`, and `InModel` had its own copy of that code.

**Fix.** Both use one function, in Go and in Python.

**Tests.** `TestAReaderThatPresumedTheWrongReleaseRefuses` and `test_what_live_has_presumed_is_refused_too`.

**Cost.** None.
