# 1720: A long table of sines from another device is refused

**Fixed,** with [1249's buffer](1249-small-or-lasting-changes.md#the-buffer), for tables of up to 4 MiB. It was a refusal, whose error said what to do. A model found it during [the attempt at 1249](1249-small-or-lasting-changes.md).

**How it shows.** A non-persistent table of 32,768 positions was computed in float32 for the trainer and in float64 for the ranker, which stands in for another device. The sketches were unlike in five widths of seven.

**Cause.** A sine's error grows with its position, to 0.002 here, and a sketch allows a fixed share of the values' size. Allowing more would widen 1249, which is a wrong answer.

**Test.** `test_a_long_table_of_sines_from_another_device_becomes_the_trainers` failed without the fix. It replaces the expected failure `test_a_long_table_of_sines_from_another_device_is_alike`.
