# An import holds its room

**Problem.** The manual promises that an import does what its files say, or publishes nothing. [The capacity](the-origins-capacity.md) broke that, and hosts [served a mix](bugs/1219-import-stops-at-the-capacity.md).

**Rule.** An import counts the ids that it will add and delete, by listing the origin's. If its peak fits, it reserves that with every group's leader, and renews the reservation every second.
Leaders refuse none of that writer's ids, and refuse other writers' as if the reserved rows were there. If only the result fits, the import deletes before it adds.

Only the last option was built. The others were judged by reading the code.

| option | verdict |
|---|---|
| Check, and then publish as before | A trainer or a second import can take the room during the hours that a paced import lasts. One group can also be over its share while the total fits. |
| Check, and then mark the rows as a rollback's, as an export's are | The manual advises one command for each table. Each would fit alone, and together they would pass the capacity without limit. The mark also turns off the warning of a jump in the weights. |
| Record the reservation in the catalog, with the load | It would outlast leaders, but a killed import would hold its room until an operator acted. It could not shrink as the rows arrive without a new catalog for every host. |
| **A lease in the leaders' memory, by the writer's name** | Chosen. No log entry or stored format changes, and a second run replaces the first one's lease. |

A new leader knows of no lease for up to a second. If it refuses an id meanwhile, the import renews and sends the batch again. Other writers can use that second, so the limit stays soft, and the import still ends.

The verdict is on the sum of all groups, since that is the number which an operator knows. An import reserves first and then looks again, so of two that begin together at least one sees the other.

**Why not always delete first.** A ranker would then find neither the old rows nor the new ones for the length of the import. That price is paid only where the other order does not fit.

**Cost.** With a capacity set, an import lists its tables' ids once more, and each publish reads the list of leases. Neither was timed. A killed import holds its room for 30 seconds. Exports and salvages stay exempt, and reserve nothing.
