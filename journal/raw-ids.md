# Mirroring tables that are keyed by raw id

Under TorchRec's managed collisions a row is a slot, and a map that changes at each eviction gives ids their slots. The mirror refused such tables.

| option | outcome |
|---|---|
| Publish slots as rows, and the map as a second table | Two round trips, and the two tables differ within the bound, so an id could get another id's row. |
| **Publish each slot under its id, and delete an id when it is evicted** | Chosen. A row is always one that this id had. |

**An id with no slot does not read zeros.** It reads the last slot of the rank that owns it, which is trained like any other. Zeros would have scored every new id wrongly, in silence.
So each rank publishes that row under an id of its own, and the stand-in works out the owner as FBGEMM does. It learns the number of ranks from how many of those rows it finds,
and asks for one more than it last saw. The mirror checks the same formula against each id that gets a slot, so a change in TorchRec raises.

**A queued copy can outlive its id.** If a slot is copied, then reassigned, and there is no room to copy it again, the old weights must not go out under the new id.

| option | cost |
|---|---|
| Each copy carries its rows' ids | 8 bytes and one more gather for each row of each step. An id that moves can then be published from its old slot last. |
| Copy reassigned slots at once, room or not | Loading a checkpoint would copy the whole table. |
| **Queue a cancellation of those slots** | Nothing between evictions. Chosen. |

An eviction resets its slots with an edit that PyTorch counts, and all of a kernel's tables share that count. Left alone, each eviction would have marked every row of them all.
The mirror accepts one edit for each eviction that it sees. Any other edit, such as `load_state_dict`, still marks everything.

`HashZchManagedCollisionModule` is refused: there an id with no slot reads the row of whichever id its hash meets.

## Imports

`freshet import` refused such a checkpoint, and the manual gave three lines that saved ids and rows instead. Those left the shared row out.
It now reads TorchRec's map, and publishes what a mirror would. It holds the map in memory, at up to about 50 bytes a slot.
Two tests changed with that: the Go case `managed collisions` is refused only when part of the map is missing, and the Python test imports the model's own state dict.
