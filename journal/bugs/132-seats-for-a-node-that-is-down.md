# `replace` gave seats to a node that was down, and hung

**Fixed.** Found by a model that tested the origin.

**Cause.** The leader took the first listed node without a seat.

**Fix.** It asks the candidates, takes one that answers, and refuses after 3 s if none does. An incoming member that is down is passed over too.

**Test.** `TestASeatGoesOnlyToANodeThatAnswers`. It costs one round trip.
