# 1033: An evaluation in inference mode stopped a trainer whose large table has `max_norm`

**Fixed.** Found by a model that tested the cheaper steps under `max_norm`.

**Symptom.** After a long evaluation under `torch.inference_mode()`, which is Lightning's default, the next training pass raised "Inplace update to inference tensor outside InferenceMode".

**Cause.** Each lookup of such a table marks its rows. Many marks become one tensor of flags, and that was made in inference mode.

**Fix.** Those marks are made like all the mirror's other work on the device: outside inference mode, and in the order of its streams.

**Test.** `test_a_large_table_under_max_norm_is_trained_on_after_a_long_evaluation_in_inference_mode` failed first.
