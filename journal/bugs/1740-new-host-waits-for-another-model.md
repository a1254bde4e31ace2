# 1740: A new host in a mesh waited for another model's backlog

**Fixed.** Found by a model that tested [the fix of 1264](1264-freeze-that-a-clock-showed.md), which had caused it.

- **How it showed.** One region fed another, in which one of two models was a minute behind. The first region's relays restarted, and a host started in the second. It refused the fresh model for 67 s, and for 57 s with the origin's own link cut. At `bbf1eae2` it served after 2.4 and 2.5 s.
- **Cause.** A relay held all marks back from a new host until its own clock had been checked. After its senders' restart, that waits until every copy of every model has caught up, or is past its bound.
- **Fix.** Only a mark from before the meeting can look too young. So once a copy rests on a later mark, the relay sends the host that copy's later marks, and skips the earlier ones. The same run then served after 1.0 s.
- **Not chosen.** To end the hold and send all marks would let a host that is catching up rest on a young one for a moment. To skip the old ones from the start would take them from a running host, which needs them on a full link.
- **Test.** `TestANewHostDoesNotWaitForAnotherModelsBacklog` failed without the fix.
