# Finding the rows that a training step moved

**The problem.** A few lines should attach Freshet to a training loop, and lose no change.

**Looked up is not the same as moved.** The plain way is a forward hook that notes ids. We counted the rows that the
50th step moved, in a table of 10,000 with batches of 100:

| optimizer | rows looked up | rows moved |
|---|---|---|
| Adagrad, sparse | 99 | 99 |
| SGD with momentum, sparse | 100 | 3,962 |
| Adam | 100 | 3,914 |
| AdamW | 99 | 10,000 |

A hook would also miss tied weights, and the rows that other data-parallel ranks looked up. So we did not build it.

- Where the gradient is sparse and the optimizer is one of three that we know, its indices are the rows. That adds
  0.2 ms to a step of 4,096 ids, on a busy machine.
- For all else every row is suspect, and is compared with a copy of the bytes last published. That takes 0.46 s of CPU
  for a million fp16 rows of 64 weights, off the training thread. Such an optimizer already visits the whole table in
  each step. A move too small to survive rounding is not sent. A hash of each row would be smaller, but could lose a change.
- Autograd's version counter shows edits between steps, such as loading a checkpoint, and makes every row suspect.
  At first we took all edits *within* a step for the optimizer's, and so lost what a hook changed, such as a decay of the whole table.
  The three optimizers edit a weight once, so any further edit now makes every row suspect too.

**Who copies the rows.** A thread that reads during a step could publish half an update, which no version of the model
contained. Copying in the optimizer's hook avoids that, but leaves the last changes unpublished when the stream of examples
pauses. So the thread takes turns with the steps, and copies about four million weights in a turn.

**TorchRec's tracker** gives ids that count from the shard's start, and in EMBEDDING mode the *old* rows. We take only
ids. Reading its code found two more traps. A feature that two tables share is credited to only one, and a data-parallel
table is moved by other ranks' lookups. Both kinds are compared instead. Fused optimizers write during the backward pass,
so there the trainer says where a step begins and ends.

**Checked** by planting bugs, each of which failed a test: momentum taken for harmless, no turns, no version counter,
a stale copy after a timeout, no shard offset, and trusting the tracker on a shared feature. Nothing has run on a GPU.
