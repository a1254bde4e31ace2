# A Ranker's search of a large vocabulary stops its calls

**Fixed.** Found by a model that tested the fix of 195, with a script on the real programs. That fix caused it.

- **Cause.** The search ran again under the lock of refreshes, for tens of seconds.
- **Fix.** A search that passes after more than a second is the last.
- **Test.** It went with the repeated search, which [tracing](../replaced-weights.md) has replaced.
- **Cost.** Such a model is not checked for later globals. One whose vocabulary is loaded after its first call has one slow search.
