# `verify` may never end

**Fixed in part.** Found by a model that read the journal and the documents.

**Cause.** A leader began its audit's round again after 10 s, so members that were always slower than that never had a digest of the latest.

**Fix.** The pause doubles with each round that the audit needs, up to about ten minutes.

**Test.** `TestAnAuditEndsHoweverSlowTheOtherMembersAre`.

**Open, without a test.** A model that tested the origin saw `verify` take 21 s for 1,000 tables, and over a minute for 10,000.
