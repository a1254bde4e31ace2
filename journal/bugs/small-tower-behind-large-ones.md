# A small tower that shared a partition with large ones was refused most of the time on a full link

**Found by.** A tester of [seals](plain-weights-under-a-layout.md), which brought it.

**How it showed.** One mirror published towers of 600,000, 512 and 600,000 weights each second, all in one partition. At 2 Mbit/s, `load_dense` refused the small one
for 145 s of 170, though the host had its weights. At 4 Mbit/s, with 24 partitions and names that collide, it did for 105 s.

**Cause.** The mirror published all seals and then all weights, and layers cross in that order, each at its newest version. So a large tower crossed between the small one's seals and its weights, which were then newer.
The next row of seals had only the last 16, and had dropped theirs: their number went by the tower's own size, but it lags by its neighbours' too.

**Fix.** Each tower is published straight after its own seal. The number of seals goes by all of the mirror's towers in that partition. In both settings the small tower was then never refused.

**Tests.** `test_no_other_tower_is_published_between_a_tag_and_its_weights`, `test_a_small_tower_keeps_as_many_tags_as_the_large_one_that_it_waits_behind`.

**Cost.** A round waits for one more acknowledgement for each tower. A small tower's seals take up to 8,192 weights beside a large one.
Weights can still overtake their seal: in those runs each large tower was refused for 12 to 30 s, against 11 to 24 s before. Towers of other mirrors are not counted, and that case was not measured.
