# `verify` may never end

**Fixed.** Found by a model that read the journal and the documents.

**Cause.** A leader began its audit's round again after 10 s, so members that were always slower than that never had a digest of the latest.

**Fix.** The pause doubles with each round that the audit needs, up to about ten minutes.

**Test.** `TestAnAuditEndsHoweverSlowTheOtherMembersAre`.

**Many tables.** A model that tested the origin saw `verify` take 21 s for 1,000 tables, and give no answer in a minute for 10,000. A feed's audit asked about one table in each round trip.
Its questions about small tables now share a message, as those of a session's opening did. `verify` then took 30 s for 10,000 tables of 120 rows, in one run with five nodes on three cores. `TestAThousandSmallTablesAreComparedInFewMessages` covers it.
