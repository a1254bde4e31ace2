# A killed trainer's request landed over its successor's rows

**Fixed in part.** Found by a model that tested what the documents admit. The trainer's path stalled for a second, and its successor had another writer name.

**Cause.** Only the request's expiry ordered two writers.

**Fix.** A request says when it was sent (`lifetime_ms`). The leader refuses it as expired if a writer that was opened since has published one of its rows. A trainer that is alive sends it again. The leader keeps that in memory, so no entry changes.

**Test.** `TestAStalledRequestDoesNotLandOverASuccessorWithAnotherName`. It also showed that the Go client's shared stream dropped the new field.

**Cost.** When a new writer has published 16,384 rows to a group, all requests from before its opening are sent again.

**Open.** A writer that was open before the request was sent is not protected: `TestAStalledRequestDoesNotLandOverAWriterThatWasOpenAlready`. Refusing whenever any other writer has touched a row was considered and not built: a trainer on a slow path that shares a hot row would never land a batch. Plain `Publish` has no such field.
