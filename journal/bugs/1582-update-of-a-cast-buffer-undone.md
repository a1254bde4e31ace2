# 1582: An update of a fixed buffer was undone after `to()`

**Fixed.** A model that tested the sharing of `fixed` found it. That change had caused it.

**How it showed.** A program called `ranker.to(...)`, and then banned an item in `ranker.model.penalty`, which it had listed in `fixed`. Within 2 s the item's score went from -992 back to 8. In `4783cbfe` this was the only way to update such a buffer, and a loaded pickle has no other.

**Cause.** A cast shares no memory with the listed tensor, so each refresh cast that one again, over whatever had been written.

**Fix.** All copies share one cast, which takes the listed tensor's values only when those have changed. They are compared by content, since PyTorch counts no write through NumPy.
Taking the serving model's buffer by its name would have been shorter, but would keep a cache that a call has put under that name.

**Cost.** One more copy of each fixed tensor that was cast or moved. If a program writes to both, a change of the listed one replaces the whole cast.

**Test.** `test_a_listed_tensor_that_was_cast_can_be_changed_through_either_model` lost the update in three of its four cases before the fix.
