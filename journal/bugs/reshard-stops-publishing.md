# After TorchRec's `reshard`, steps succeeded while no table was published

**Found by.** A tester of the Python client, with two ranks.

**How it showed.** `reshard` moved one table to the other rank. 300 more steps raised nothing, and hosts kept the old rows of every table of that collection.
Only a flush raised, and an online trainer never flushes. A new mirror then published its changes only by the sweep.

**Cause.** `reshard` replaces a collection's tensors. The mirror went on reading the old ones, and compared their addresses only in a flush.

The second part is TorchRec's own. In 1.9, a collection that needed no reordering of its features goes on without one after `reshard`, though it may now need it.
It then looks one feature's ids up in another's table, and the tracker reports them for the wrong one.

**Fix.** A step compares the addresses too, at most once a second, and raises `ValueError` from then on. While a collection skips a reordering that it needs, its mirror compares all rows after each step.

**Test.** `test_any_rank_may_mark_a_table_and_a_step_raises_once_one_has_moved`.

**Cost.** One `state_dict` a second for each collection, on the trainer's thread. The adapter reads two more of TorchRec's private fields.
