# A copy of a model has a lifetime

**The problem.** A `Ranker` knew for how long each tower was good, and looked at that as a call began. That missed [rows which the model had cached](bugs/1243-cached-rows-outlive-the-bound.md), [a call that took long](bugs/1246-slow-call-ends-past-the-bound.md), and [a bound that was lowered](bugs/1302-towers-keep-a-lowered-bound.md).

**The rule.** Each refresh serves a new copy, whether or not a tower has changed. That copy is good for as long as its stalest tower was said to be at that refresh, and for as long as the stalest row that any of its calls has read. A call is checked when it has returned.

| option | verdict |
|---|---|
| Only make a new copy at each refresh | Not enough. A row may arrive with a second of its bound left, and `every` may be an hour. |
| Find out which rows a call has kept | That needs a trace of every call, at 1.4 to 11 times the cost. |
| Make a new copy only if the old one has had a call | `ranker.model` can be called directly, and nothing counts that. |
| **Take every row that was read for one that was kept** | Chosen. It costs a comparison for each lookup. |

**Half of the time.** If a copy were renewed only once it had expired, the calls in flight at that moment would all raise, in a model that caches nothing. So the next call renews it once half of its rows' time is gone. A call then fails only if it takes longer than the other half. With the default bound, the refresh every 2 s comes long before.

**Cost.** A model whose towers stand still now pays what one in training always did: two copies of its modules at each refresh, and one traced call. We kept that trace, because a global variable can cache rows as well as weights. `test_a_ranker_follows_its_trainer` refreshes ten times a second, and on a busy machine never reached a compiled call. It now makes its two calls between two refreshes.

**What it does not see.** Rows that the model reads on a thread of its own, or straight from a `Reader`, are not counted. What it keeps of those in `self` still goes at the next refresh.
