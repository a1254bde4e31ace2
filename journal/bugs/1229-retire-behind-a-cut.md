# `retire` deleted a release that rankers read through a host without relays

- **Who found it.** A model that tested loads and releases.
- **How it showed.** A host was cut off from its relays, and served on. `freshet release retire base` was refused before the cut, and accepted during it with no `--force`. The ranker then failed, and the rows were gone.
- **Cause.** A relay left a lost host out of its report, and the region still counted as reporting. That is right for a switch, which such a host refuses by itself, but a retirement cannot be taken back.
- **Fix.** A relay counts the hosts that were ready when it last heard them, until their bound has passed. `retire` refuses while some shard has more of those than any relay hears, while no relay of a partition reports, and while a relay that serves does not report. A host that stops cleanly says so first, and does not count.
- **Options.** Counting only a lost host's last reported reads would miss a ranker that turns to the release during the cut. Status's own count of missing hosts lasts 10 minutes, which is less than the default bound, and includes hosts that stopped cleanly.
- **Cost.** After a host is killed, `retire` needs `--force` until the host is back or the bound has passed. With no bound, a relay forgets the host after a day. A relay that restarts knows only the hosts that it heard in the 10 minutes before, and counts even those that stopped cleanly.
- **Tests.** Without the fix, `TestARetirementWaitsForAHostThatIsNotHeard` saw the command succeed. `TestAHostThatMayStillServeIsUnheardUntilItsBound` has the rules.
