# Small imports overfilled a link across changes of leader

**Fixed.** Found by a model that tested the fix of [499](499-import-stalls-beside-an-unheard-region.md). Imports of 4 MB ran in turn over 4 Mbit/s, and group 0's leader was killed every 6 s. The host got 48 s stale under a bound of 30.

**Cause.** Since 499 a new leader allowed only for what the running load had been granted. That is nothing for one that waits behind an import which has ended.

**Fix.** A load that has been held back knows that the link may be full, whoever filled it. So both clients then leave `bytes_granted` out, and a new leader assumes a full window, as before 499.

Three runs with 16 kills each then refused nothing, beside one without the fix that refused 80 of 198 lookups.

**Not chosen.** Having the leader assume that for every load, except beside an unheard region. It was built, but a tiny import would then wait for a bound beside a region that is cut off.

**Tests.** `TestALoadThatWasHeldBackWaitsUnderANewLeader` and `test_a_load_that_was_held_back_no_longer_says_what_is_in_flight`.

**Cost.** Such a load pauses after a change of leader, however little it has had.

**A lead.** If no load is being held back at the change, the new leader knows only the region's age. A window is half of the limit, so one such change fits. Several in quick succession were not tried.
