# 1650: Trained parameters proved buffers that their load had not filled

**Fixed.** A model that tested [the fix of 1640](1640-running-statistics-refuse-a-restart.md) found it. That fix had brought it back, since `4783cbfe` has it too.

**How it showed.** A trainer loaded its untrained `init.pt`, and then only the trained parameters with `strict=False`. `attach` accepted that, and a buffer that hosts served went from 1.0 to 0.0. A caught error for a buffer of another shape did the same.

**Cause.** A buffer counted as loaded if any load had ever named it, even one that did not fit.

**Fix.** Only the module's last load counts, and only for the weights that fit. That can only withdraw what the fix of 1640 accepts. No further tester has tried it.

**Test.** `test_parameters_do_not_speak_for_a_buffer_that_their_load_did_not_fill` saw no refusal in either case before the fix.
