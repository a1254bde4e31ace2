# Three more surprises in the PyTorch adapters

**Found by.** A tester of the clients.

**How it showed, and why.**

- `torch.jit.trace` of a stand-in gave the rows of the traced ids for all others, since a trace takes a lookup's result for a constant.
- A trainer crashed when it resized a buffer of a mirrored module, as quantization-aware training does. PyTorch forbids that once NumPy has seen the tensor.
- A `flush` inside `with mirror.step()` ended the step, so the rest of the update could be published half done.

**Fix.** A stand-in raises if it is traced. NumPy sees only copies. A flush leaves an open step open. A buffer that changes its shape is still a `ValueError` at the next step: attach after the first forward pass.

**Tests.** `test_a_stand_in_refuses_to_be_traced`, `test_a_mirrored_buffer_can_still_be_resized`, `test_a_step_goes_on_after_a_flush_inside_it`.

**Cost.** One more copy of a tower while it is read.
