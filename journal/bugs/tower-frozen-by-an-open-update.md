# One open update kept all later updates by hand from being published

**Found by.** A tester of [the fix for half an update](half-an-update-still.md). That fix brought it to marks, and to optimizers with the same parameters. For blocks and split parameters it is older.

**How it showed.** One of a tower's two optimizers sat an update out. The trainer went on with no backward pass, as in averaging or evolution, and put each update
inside `with mirror.step():` or marked it. Hosts stayed at update 3 of 29, and nothing raised until the end. Every other tower of the mirror stood still too, even one that an optimizer trained.

**Cause.** Only a gradient or an optimizer's step could end an open update, and while any was open, no dense table was copied.

**Fix.** A second edit by hand with no step since the first is the next update, as a repeated step is. An edit is a block or a mark that has changed that module's parameters,
so a block for an embedding, or a mark after a block, does not count. And an open update holds back only its own table.

**Tests.** `test_updates_by_hand_are_published_after_one_that_an_optimizer_sat_out`, `test_an_open_update_holds_back_no_other_tower`. For plain use, `test_an_edit_after_each_optimizer_ends_no_update`.

**What went wrong at first.** A tester of the fix found that a mark which followed no edit counted as one, so that a single edit let half an update out. A block hid an edit from its later mark, and one tower's open update still held back another that was trained in blocks.
A mark now compares the tower with a copy from the last step, and each table is judged alone:
`test_a_mark_that_follows_no_edit_ends_no_update`, `test_a_block_between_an_edit_and_its_mark_hides_no_edit` and `test_an_open_update_holds_back_no_tower_that_is_trained_in_blocks`.
That in turn let half of a second tower out, if a block held only its first step, as another tester found. Beside an open update, a block now holds a tower's whole update only if it holds its backward pass:
`test_a_block_inside_an_update_of_two_towers_ends_neither`.
That froze a tower whose blocks got their gradients from `autograd.grad`, as a tester of the clients found. A step that repeats in the next block now shows that the last one was whole, so hosts are one update behind:
`test_an_open_update_freezes_no_tower_whose_blocks_have_no_backward_pass`.

**Cost.** A tower that several optimizers train is copied after each step of an update but the last, unless the update is in a block. That has not been timed.
The first such update still waits for the second, or for a `flush`. A block or mark in an open update copies and compares the tower.
[Two such edits between two optimizers](two-edits-between-two-optimizers.md) are now taken for two updates.
