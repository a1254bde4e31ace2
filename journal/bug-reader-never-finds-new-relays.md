# A running reader never learns of new relays if all the old ones are gone

**Open.** It returns an error, and nothing wrong.

**How it shows.** Both relays of a region with one shard vanish, and are replaced at new addresses. A running Go `Reader` keeps the hosts that it knew. When its plain host restarted, it failed rows that a new relay was serving.

**Found by** the audit, in `replace-all` with seed 731036.

**Cause.** A reader asks only the relays that it has heard of. Its hosts know the new ones, but are never asked.

**Test.** `TestAReaderFindsNewRelaysThroughAHostOnceAllTheOldAreGone` is expected to fail.

**What is left to try.** When no relay answers, ask a host for the region's relays, in both clients. No fix has been tried. Until then, make new readers after such a replacement.
