# 2175: A buffer that is a conjugate view stopped `load_dense`

**Fixed.** New with the fix of [2110](2110-a-copy-of-a-ranker-refuses-a-filled-buffer.md). A model that [tested the changes to the adapters](../tries-against-samples-names-and-generators.md) found it.

**How it showed.** A tower with a hook for loads, and a non-persistent buffer made by `conj`, raised `RuntimeError` at each load. At 102c2244 it loaded.

**Cause.** Buffers are now compared by their bits around the hook, and PyTorch gives no bits of such a view.

**Fix.** The view is resolved first.

**Test.** `test_a_tower_that_hears_of_loads_may_have_a_conjugate_view_as_a_buffer` failed without the fix.
