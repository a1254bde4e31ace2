# A lookup spent its four tries on dead or refusing hosts, while another served the rows

**How it showed.** No host of a shard was wholly ready, as after a start or while one origin group was down, and the shard had more than four. Lookups failed rows that one of them had been serving for seconds.
Beside six dead hosts, one lookup in five got no rows. They returned errors, and nothing wrong.

**Found by** the audit: in `replace-all` with seed 1175008 for dead hosts, and with seed 964007 for refusing ones.

**Cause.** A relay says only whether a host is wholly ready. Among those that were not, a lookup chose evenly, whatever they had said a moment before.

**Fix.** Both clients remember each host's last refusal, which lists the partitions that it could answer for. A host that was out of reach or stalled counts as having refused all.
If no host is well, a row goes to one that is not known to refuse its partition, or else to the one whose refusal is the oldest. So every host has its turn, and one that has mended is found and then kept.
Up to 16 tries do not count if each finds a host out of reach that was not known to be, since they load nobody.

**Tests.** `TestDeadHostsDoNotUseUpTheTriesForOneThatIsPartlyReady`, `TestDeadHostsDoNotUseUpTheTriesWhileNoneIsWhollyReady`, `TestRefusingHostsDoNotUseUpTheTriesWhileNoneIsWhollyReady`, `TestAHostThatHasRefusedOrWasDeadIsAskedAgainInTurn`, `TestHostsThatAreKnownToBeDeadCountAgain`, and their likes in `test_partly_ready_hosts.py`.

**Cost.** While no host is well, a lookup may be split over more hosts. The first after many deaths may dial 16 more, twice each.

**Limit.** A lookup still asks only four live hosts for a row, so that a region which refuses does not multiply its load. Among more, a reader may need a few lookups to find the only one that serves.

**Not chosen.** Asking silent hosts last would never find one that had restarted beside four that refuse.
