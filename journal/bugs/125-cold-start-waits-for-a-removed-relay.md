# A cold start waited for good for a relay that was running

**Fixed.** Found by a model that checked a record of requests under random faults. The origin lost power while a relay was being removed.

**Cause.** The catalog went on to drop the relay, whose claims were then ignored. The groups' registers cannot change in a cold start, and still needed them.

**Fix.** A relay is heard for as long as an unwitnessed group's register has it. It is still not fed.

**Test.** `TestAColdStartHearsARelayThatIsRemovedMeanwhile`.

**Later.** [452](452-needed-relay-called-safe-to-stop.md) was left over.

**Also tried.** The origin was restored from before a relay's removal, with the listed relays emptied and the removed one still running. Status named it as ahead, and `freshet resume` refused.
