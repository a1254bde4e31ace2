# After a relay's restart, a host that had stopped cleanly held up a retirement

**Fixed.** Found by a model that tested the changes to imports, exports and releases, with a script on the real programs.

**How it showed.** A host was stopped with SIGTERM, and then a relay was restarted. `release retire` refused for a whole bound, since that host might be serving. `4783cbfe` retired the release.

**Cause.** The fix of 1229 took every host in the relay's saved roster for one that may serve, and the roster also has those that have stopped. The origin's memory of a relay's last census had the same fault for a host that stopped after the restart.

**Fix.** A relay saves the hosts that may be serving in a second small file, `serving-hosts`. A folder without it is read as before. From a former census the origin subtracts the hosts that have stopped since.

**Test.** Without the new file, `TestAHostThatStoppedCleanlyHoldsUpNoRetirementAfterARelaysRestart` was refused until it timed out. Without the subtraction, `TestARelaysFormerCensusCountsNoHostThatHasStoppedCleanlySince` named a host.
