# One copy for all of a kernel's tables

A mirrored TorchRec step sliced, marked, checked and copied each table by itself, so its cost grew with the tables. Slicing needed each table's offsets on the host.
The target is 1.05 times a plain step of 26 tables, at most 2 s behind.

The least that a step can cost is one copy of the rows that it touched. For 26 × 2,048 rows of 64 weights that is 13.6 MB. These times are for one busy core.

| way to copy them | ms |
|---|---|
| `index_select` into new memory | 10.7 |
| **the same, into memory that has been used** | 3.4 |
| indexing a view of overlapping windows, which would serve tables of any widths at once | 22 to 24 |
| the same in NumPy | 9 to 48 |
| `torch.unique` first, which leaves 59% of the rows | 1.2 more. It would wait for a GPU. |

| option | outcome |
|---|---|
| Copy only once in `every` seconds, or within a share of the trainer's time | Nearly free, and not built. A trainer that went idle after a burst of steps would leave them unpublished, and blocks exist to prevent just that. |
| **Treat neighbouring tables of one width as one matrix** | Chosen. A step makes about eight tensor operations, whatever the number of tables, and the mirror's thread splits the copy. |
| **Lend copies the memory of earlier ones** | Chosen. Copies wait for up to a second, so `malloc` mapped new pages for each. |
| **Merge copies by writing each row's place into a table** | Chosen. The old merge joined all weights and sorted. |
| **Sweep at 4 million weights a second, from 17** | Chosen. Even at 4, and before memory was reused, the sweep took 2 to 6% of the trainer's time. It only finds edits through `.data`. |

A resumed trainer used to publish every row unless it was given `initial=False`. Now any row that the mirror sees for the first time is compared with the origin's, if the origin had rows of that table.
The mirror first waits for all that its publisher was given earlier, since a row that is equal now might otherwise be about to change.
