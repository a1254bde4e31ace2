# 1249: A buffer that differs a little is served, and so is noise that lasts two passes

**The buffer is fixed, and the noise is open.** Both are wrong answers. A model that tested the known issues reproduced them.

## The buffer

**How it shows.** A ranker's non-persistent table of 320,000 sines differs from its trainer's by 0.01 in one place, and is served. [The sketch](724-unsaved-buffer-changed-before-attach.md) has eight sums, and that passes for rounding.

**The attempt.** `276b5c44` gave it more sums, and `6a624b73` took them out. A sound ranker here is a table of sines that was computed in float64, against the trainer's in float32, in seven widths from 16 to 128.

| sums | bytes with each publish of the tower | least of 0.1, 0.01 and 0.001 seen in 320,000 values | in 3,200,000 | sound rankers refused, of 7, at 8,192, 16,384 and 32,768 positions |
|---|---|---|---|---|
| 8 | 560 | 0.1 | none | 0, 1, 5 |
| 256 | 8,700 | 0.01 | 0.1 | 3, 7, 7 |
| 251 | 8,676 | 0.01 | 0.1 | 0, 3, 7 |

It passes the test, but only moves the limit, by the square root of its size. And it refuses more sound rankers. The trial also found [1720](1720-long-table-of-sines-refused.md).

**No comparison can be right,** even of all the values. At 131,072 positions those two sound tables differ by 0.007. A ranker that has the very same values by mistake must be refused, and this one served.
Only sending the trainer's values serves both rightly. That is what `persistent=True` does. Doing it unasked would send each mask with every publish, or need a new kind of row.

**The fix** is that row. The tower's record has exact digests of each buffer, one for each type that a ranker may cast it to. The values go once, compressed, in a row beside the tags. A load that finds another digest takes the trainer's values, so no sum decides what is served, and the sketches are deleted. That fixes 1720 too.

| option | why not |
|---|---|
| Exact digests alone | They refuse every ranker whose sines were computed on another kind of device, which is an ordinary program. |
| The values in the record | It goes out with each publish of the tower. |
| Take the trainer's values however far they are | It was written first. But imported weights come with no record. A ranker that was built wrongly would be served rightly for months, and wrongly after an import. |
| **Take them if they are within 1/128 of the largest value, and refuse otherwise** | Chosen. Under a mirror both outcomes are right, so the limit decides only who is told. |

**Costs.** A tower with such buffers has one more row, of at most 4 Mi weights. Buffers that do not fit must be equal to the last bit, apart from a cast. A ranker does not read an earlier version's sketches, so it compares nothing until the trainer has been upgraded.
When a new trainer has other buffers, it drops the tags of older weights, so that no ranker joins the two. A ranker that starts just then is told to try again.

**Tests.** `test_unsaved_buffers.py` replaces `test_sketches.py`, with the same constants and casts, on a real cluster. Six of its cases failed without the fix. `test_a_large_buffer_that_differs_in_one_place_is_refused_or_mended` replaces the expected failure: 0.01 is refused, and 0.001 is mended.

A model that had not written them compared those tests with the deleted ones. Both replacements were weaker, and it made them as strict.

| deleted | replacement | what had been eased |
|---|---|---|
| `test_a_cast_is_no_change_and_other_values_are` | `test_a_cast_is_no_change_and_other_values_are_not_served` | A mask of -1e9 that is 1% larger was given the trainer's values, since the comparison cut all values off at float16's limit. It now does so only beside a float16, and that mask is refused again. The test also checks what is served after a trainer's cast. |
| `test_sines_from_another_device_are_alike_and_one_other_value_is_not` | `test_sines_from_another_device_are_mended_and_one_other_value_is_refused`, which is new | No test had one wrong value in a table from *another* device. The code was right. |

## The noise

**How it shows.** A trainer adds 1,000 to a bias after a pass has begun, steps, and takes it off after the next pass has begun. Hosts serve the noisy bias.

**No rule can fix it.** A second trainer makes the same write at the same point, and means it to stay, as models do that clamp or renormalise a weight inside `forward`. Until the next pass has begun, both have made the same calls with the same values.
Let both pause there. The second's step must be published, and the first's must not. Waiting for more passes does not help, since the noise can last one more. Refusing all writes inside a pass stops the second, which is an ordinary program.
Only the trainer can say which it is, by `mirror.step()` blocks.

**A second model tried to refute this, and failed.** One rule does tell the two tests apart: publish a copy of the weights in which writes inside a pass are undone, until they have lasted some passes. But the second trainer may pause for good, so its write must go out after some time, and the first may pause for longer than that.
The argument shows that no rule serves both. It leaves the choice of refusing both until they say which they are, as is done for edits between passes. That would stop every model that clamps a weight in `forward`.

**Tests.** `test_noise_that_lasts_into_the_next_pass_is_not_published` is expected to fail. `test_an_edit_inside_a_pass_that_is_meant_to_stay_is_published` is the second trainer.
