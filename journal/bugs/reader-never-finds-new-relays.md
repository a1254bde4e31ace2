# A running reader never learned of new relays if all the old ones were gone

**How it showed.** Both relays of a region with one shard vanished, and were replaced at new addresses. A running `Reader` kept the hosts that it knew. When its plain host restarted, it failed rows that a new relay was serving. It returned errors, and nothing wrong.

**Found by** the audit, in `replace-all` with seed 731036.

**Cause.** A reader asked only the relays that it had heard of. Its hosts knew the new ones, but were never asked.

**Fix.** After a refresh has failed, both clients ask two plain hosts, drawn at random, for the region's relays, and also try up to four that each names.
Any host can make such a hint up. So it only says where to ask: what answers must prove to be a relay of the reader's region and cluster. Each round of hints replaces the last, so they do not pile up.

**Tests.** `TestAReaderFindsNewRelaysThroughAHostOnceAllTheOldAreGone`, `TestAHostsHintsAreFewAndMoveAReaderToNoOtherRegion`, and `python/tests/client/test_replaced_relays.py`.

**What went wrong at first.** Without TLS, a host that had moved to another region gave a Python reader that region's relays. The reader refused every refresh in which one of those answered, and so took the same hint for ever.
A tester of the fix found that. Both clients now ignore such a host, and Python drops a foreign relay's answer, as Go does: `test_a_hint_at_another_regions_relay_does_not_hide_the_readers_own`.

**Cost.** While no relay answers, each refresh makes two more calls, and takes up to 3 s longer if those hosts are silent too.
A reader that knew no plain host has nobody left to ask, and must be given a new relay's address.
