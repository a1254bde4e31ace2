# A group can wait again after a good `resume`

**Fixed in part.** Found by a model that read the journal and the documents. It was seen twice, and neither run can be played again.

**Cause.** The operator's word is kept only in memory, and the leader answered after 2.5 s whether or not another member had it. If that leader was then lost, the group waited again. Whether that is what happened in those runs is not known.

**Fix.** A leader reports a group only once a second voter has the word. Until then `freshet resume` goes on asking, also of a new leader.

**Test.** `TestNoGroupIsCalledResumedWhileOnlyItsLeaderKnows`.

**Open.** `chaos` has stopped publishes for a minute. Whether [a stuck disk](126-stuck-disk-holds-a-cold-start.md) or [a removed relay](125-cold-start-waits-for-a-removed-relay.md) caused that is not known.

[Those runs](../releases.md) had a group in a cold start, waiting for relays that other faults had hit. `TestAColdStartOutlastsTheDeathOfOneRelayInFour` is expected to fail, and shows that wait. It does not show that nothing else was wrong. The wait is deliberate: to do without one relay, every version would have to be on two relays' disks before either took it.

With today's feeding, no safe fix can exist: the dead relay may be the only one that had a lost version, and the origin sees the same whether it had or not. Saving each seal on two relays first [was tried later, and failed](../a-seal-on-two-disks.md).
