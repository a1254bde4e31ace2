# 1302: Towers kept a bound that had been lowered

**Fixed.** A model that tested links and bounds found it in C, and read the same in Python.

**How it showed.** The bound went from 15 minutes to 4 s, and a ranker refreshed an unchanged tower under it. In a cut, it then gave those weights 12 s after they had been replaced.

**Cause.** A refresh of an unchanged tower kept the later of its two validities, so that a host which was behind would not shorten it.

**Fix.** The newest answer's validity replaces the older one's, in Go and in Python. A client cannot tell a lower bound from a host that is behind.

**Cost.** If the host that answers is near the bound, the tower is good for as short a time, although another host had said more. A `Ranker` then refreshes early. A Go or C ranker could refuse until its next refresh, which was [bug 1581](1581-lagging-host-ends-the-towers.md).

**Tests.** `TestARefreshTakesAShorterValidityThanTheTowersHad` kept a day for an hour before the fix. `test_an_unchanged_tower_takes_a_shorter_lifetime` saw no refusal.
