# A fill's tail left a change to the backlog, which promised it too soon

**Fixed** before any release. It was found by a model that tested the rule, by reading, and then shown by two tests.
It gave wrong answers until the backlog had drained: a host's frontier passed a change that the host lacked, so it could serve a row as fresher than it was, or call it absent at a version at which it existed. No row was lost.

**How it showed.** A row changes at versions 2 and 3, after the fill has passed it. The tail comes to the first change, and sends nothing, since the second will send the row.
The tail is then given up, because the host is paused or its connection is thin. The second block goes to the backlog with its own floor, which is 2. The host still has version 1, and is promised 2.
So it was if the second change came in no block, as a refill's rows do.

**Cause.** A floor says that the receiver has every change of the row up to it. That holds for the block at a cursor only if all earlier blocks were sent, and a tail leaves some out.

**The rule.** A tail leaves a change only to a later entry of the log: a row that is in the backlog is sent. And the entries that a tail has not reached go to the backlog with the floor at which the fill began.
The floor of the first entry that was left out would be tighter, but it needs more state, and these rows are the first to leave the backlog either way.

**Tests.** `TestATailThatIsGivenUpPromisesNoChangeThatItLeftOut` and `TestATailPromisesNoChangeThatItLeftToTheBacklog` both failed first.
