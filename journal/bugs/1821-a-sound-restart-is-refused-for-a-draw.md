# 1821: A sound restart was refused for a draw

**Fixed.** Found by a model that tested [the fix of 1750](1750-reset-model-replaces-the-live-one.md), which had caused it.

- **How it showed.** `attach` refused two programs that had loaded their run's checkpoint. One grew its vocabulary: it drew a larger table, and copied the old rows in. The other had a noisy layer, which draws its noise into a buffer, and trained before it attached.
- **Cause.** Any weight that was drawn whole lost its name, whatever its size, and buffers count as weights.
- **Fix.** Only a parameter loses its name, and only at the size with which it was loaded or its mirror left it. A draw of its transpose now counts too, which had got through.
- **Cost.** A table that is resized and *then* reset gets through again, as at `bbf1eae2`, unless another layer of the mirror is reset too. Its draw is the same as that of the growing table. The known issue of 1750 names it.
- **Tests.** `test_a_table_may_grow_by_a_draw_into_which_its_rows_are_copied`, `test_a_layer_may_draw_its_noise_into_a_buffer_before_attach` and the transposed cases of `test_a_model_that_was_reset_by_hand_is_refused` failed without the fix. `test_a_table_that_grew_under_its_mirror_and_was_then_reset_is_refused` guards what worked before.
