# A host's hint could move a Python reader to another cluster

**How it showed.** A reader's relay could not vouch for its cluster's id, and then fell silent. A host named a relay of another cluster, and the reader took that one for good. It also took a relay with another fingerprint.

**Found by** reading [the fix for relays that are replaced](reader-never-finds-new-relays.md) beside the Go client, which refuses both.

**Cause.** Python dropped the answers that were unlike the last one, but kept them all if none was left. It could not tell which had come from a hint.

**Fix.** If none is left, it asks again, and only the relays that are no hints.

**Test.** `test_a_hint_at_a_strangers_relay_moves_no_reader_whose_relays_are_silent`.

**Cost.** Such a refresh can take twice as long. A Python reader whose relays had no id at all follows no hint to one that has: give it a new relay's address.
