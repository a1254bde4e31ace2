# A mirror's copies exceed their room by a few hundred weights

**Fixed.** Found by CI: `test_copies_take_bounded_memory_while_nothing_is_published_and_no_row_is_lost` failed once, with 130 weights too many.

- **Cause.** When the search for deferred rows wraps around the table, it makes a second copy, but it allowed for only one copy's overhead of 512. We found that by reading. It fits the figure, but the random case was not replayed.
- **Fix.** The rows that still fit are worked out again after each part of the search.
- **Test.** `test_deferred_rows_on_both_sides_of_the_cursor_stay_within_their_room`.
- **Cost.** A few rows may wait for the next safe moment.
- **What failed.** Three more runs of the test that had failed all passed.
