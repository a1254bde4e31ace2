# `FreshetRowsUnserved` missed one model of two

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** The gauge was 0 while all lookups of the base model failed.

**Cause.** It took a host's readiness, which any one model satisfies, and only the base model's copies.

**Fix.** It counts the partitions in which any model is unserved.

**Tests.** `TestOneUnservedModelCountsAsUnservedPartitions`.
