# Memory is reserved before it is taken

**Problem.** [A node stops before its memory does](a-node-stops-before-its-memory.md) by counting its rows' growth afterwards, which the margin absorbs. A dense layer is larger than the margin, and [all partitions take one at once](bugs/1281-layers-pass-the-memory-limit.md).

## The rule

`headroom.Room.Reserve` grants some bytes if a fresh measurement has room for them, less what has been granted and is not resident yet. It collects the garbage once before it refuses, and it never blocks.
Its users so far are the layers that a host or relay receives, and the batches of a relay's log as they are replayed. Anything else can use it under a claimant of its own.

| question | choice | why not otherwise |
|---|---|---|
| When does a reservation end? | As soon as its pages are resident, which `Allocate` sees to. | A layer's bytes pass from session to session, and are shared by the store, the log and transfers. A count that had to be given back on every such path would leak. A measurement cannot. |
| What does a session do without room? | It ends, and the copy subscribes again in its turn. | If it waited, the layers that would free the room could be behind it on the same connection. Asking the sender to hold a layer back would spare the new session, but needs a new message. |
| Who goes next? | The oldest refused claim that fits. | Without a line, a busy layer takes back the room that it has just freed. With a strict line, one layer that never fits stops every model. |
| May a layer use the margin? | One of up to half the margin may use that half. | A node whose rows are at their limit would otherwise stop taking even small layers. |
| What about garbage? | Go's memory limit follows the room. | The collector allows a tenth of the live heap, or more while it grows, and layers are on that heap. That passes a margin of 3%. |

The copies went too. The store keeps the buffer in which a layer arrived, a checkpoint writes and loads it in place, and a replay keeps it inside the batch that was read.
We measured only all of this together: six layers of 40 MB took a relay to 805 MB, and now to 400 under a limit of 450.

## What it costs

- A node needs room for its largest layer once more. Without that, the partition stops, and status says why. Before, such a node was killed.
- On a node with room for only some of its layers, each that has to wait costs a new session and the bytes that were in flight, and up to a second.
- Rows pay nothing.

## Not done

- A large layer could wait for ever behind smaller ones, which [was a bug](bugs/1541-small-layers-starve-a-large-one.md).
- A relay keeps a replaced layer for as long as a slow host is being sent it. That is measured, so the relay waits and is not killed.
- The answers to lookups of layers have only their own fixed limit, and an origin node reserves nothing.
- Room is still the limit less this process's own resident size, whatever else shares its control group.
