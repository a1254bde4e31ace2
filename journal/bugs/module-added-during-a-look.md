# A mirror could fail if its tower gained a module without weights

**How it showed.** A trainer kept adding and removing an `nn.Identity` between steps. The mirror stopped with "dictionary changed size during iteration".

**Found by** a tester of [the fix for gathered modules](gathered-by-fsdp.md), which caused it.

**Cause.** That check runs on the mirror's thread too, and went through `modules()`, which the trainer could change under it.

**Fix.** It copies each list of children in one call, as the layout does.

**Test.** `test_a_tower_may_gain_a_module_without_weights_while_it_is_read`.

**Cost.** None.

**Tried against the fix.** Twenty ordinary trainers with a round every 2 ms, which cast, copied, saved and loaded their towers, but added no module. Hosts ended with their weights.
