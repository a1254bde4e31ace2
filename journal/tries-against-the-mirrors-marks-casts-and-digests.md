# Tries against the mirror's marks, casts and digests

A model that had not written them tested the fixes of 1250, 1586, 1592, 1622 and 1651 on real clusters. Each program also ran with `bbf1eae2`.

## Finds

| bug | what | result |
|---|---|---|
| [1760](bugs/1760-restart-leaves-out-rows-that-never-expired.md) | A restart left out rows after an eviction, a rollback or a delete. | The fix of 1250 is undone. |
| [1761](bugs/1761-call-that-casts-a-fixed-module.md) | A `Ranker` failed if a call cast a fixed module. | Fixed. |
| [1762](bugs/1762-load-inside-a-compiled-step.md) | `load_state_dict` raised in a compiled step. | Fixed. |
| [1763](bugs/1763-ranker-stays-for-a-table-that-is-not-new.md) | A ranker stays behind for a table that is not new. | Open. |

## The wrapper of `nn.Module._apply`

Five models that cast a layer in `forward` behaved as before under `torch.compile`, both kinds of export, `fx` and `jit.trace`, with no new graph break or recompilation. So did pickles, scripted modules and `to_empty`.
Under a `Ranker`, four threads got right scores through a refresh every 20 ms, and replaced copies were freed. The harm that it did there is 1761.
It adds a frame to each level, so casting a model that is nested 600 deep now passes Python's limit. Casting 1,000 layers took 13 ms in place of 11, in one run.

No narrower way seemed better. An attribute on the module is copied and pickled with it, a subclass changes its type, and wrapping only at the first `Ranker` would change a class under code that has been compiled.

## Loads

Loads on fake and meta tensors, with `assign` or `keep_vars`, and in `channels_last` work as before. Hashing makes a load of 256 MB take 36 ms in place of 17, the best of three.

## The arguments that no fix is possible

Those of [1249's noise](bugs/1249-small-or-lasting-changes.md) and [1429](bugs/1429-ranker-serves-an-extra-table.md) stand. That of [1250's dead rank](bugs/1250-expired-rows-and-restarts.md) stands for plain publishers, and is a trade for mirrors with names of their own.

## Changed tests

This was judged by reading.

- The three tests that lost their marks keep their assertions. The added wait for `imported` only orders the test.
- The test of raw ids keeps its old case as an expected failure.
- `test_a_restarted_mirror_leaves_expired_rows_out` now looks at the origin's rows, with `attach`'s own defaults. That is as strict, and it is expected to fail again.
- Its added assertions, and `test_only_from_a_checkpoint_whose_rows_were_all_published`, tested the undone rule and went with it. That test took a delete for an expiry, which is bug 1760. `test_rows_that_were_deleted_after_its_checkpoint_have_not_expired` asks for the opposite.

## Not tried

- `ranker.model.to()` during a refresh. It takes no lock, so the refresh may undo it.
- A model that is saved with no mirror, and cast to another type before `attach`.
- 1651 with several ranks, PyTorch 2.11, and a GPU.
