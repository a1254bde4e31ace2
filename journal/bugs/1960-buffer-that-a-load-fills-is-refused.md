# 1960: A Ranker refused a buffer that its own load hook had filled

**Fixed.** An outage. A model that tested the adapters found it. It came with `7443e26c`.

**How it showed.** A tower filled a non-persistent buffer from its weights, in a hook of `load_state_dict`. Its `Ranker` started, and the first refresh with new weights raised `ValueError`. `c18d1f92` served all three versions.

**Cause.** Buffers were now compared with the trainer's at every load, and so after the hook had run.

**Fix.** A `Ranker` compares them only when the trainer's have changed, as it used to. That also spares each refresh their digests.

**Test.** `test_a_ranker_may_fill_a_buffer_from_each_load_of_its_weights` failed without the fix.
