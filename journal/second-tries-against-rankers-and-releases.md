# Second tries against rankers and releases

[The first tries](tries-against-rankers-and-releases.md) led to three fixes, which nobody but their author had tried to break. Each had a gap. Each new test below failed before its fix.

## A ranker that reaches its layers past `self`

The check knew globals, closures, the user's objects and weak references. Twelve more ways were tried, and it accepted all twelve:

| way | why it was missed | now |
|---|---|---|
| a getter under `functools.cache`, a `deque`, a `MappingProxyType`, a `threading.local` | The search stopped at all but a few types of the standard library. | It follows objects of `collections`, `functools`, `weakref` and `_thread`. |
| `weakref.proxy`, a `ContextVar` | The garbage collector does not list their targets. | Each is asked for its target. |
| `from models import tower`, or `import models`, inside `forward` | Only loads of globals were read. | Whatever the code names of a module that it imports is followed. |
| a kept `state_dict()`; `weight.detach().T` as an attribute, in a list or as a buffer | A view is another object. In the trainer it follows its weight, and `deepcopy` parts the two. | The original is searched for tensors whose bytes overlap a tower's. |

Following every object was not tried: a logger leads to the whole process, and a false refusal stops a working ranker. Views are found by address and not by storage, since all of a mapped file or a flat buffer is one storage.
The check is still a search of what can be seen when the `Ranker` is made. A variable that is set later, or a computed name, escapes it, and docs/rankers.md says so.

## A reader that presumed its release

The reader refused, but one that its `Live` had given meanwhile went on answering from `base` for good. The manual tells users to build a model on `reader.live()`, so such a reader is kept. It now inherits the presumption, in both clients.

## `reopen` and a release with no rows

| try | outcome |
|---|---|
| A backup from between `create` and the import, then `override` and `reopen` at once | Refused. But the error began by advising to check the group's members. It no longer does. |
| The region's relays are down during the rescue, and return after `reopen` | **Wrong.** `reopen` knew of no release. The region then handed back "v2 is complete and live", and every lookup of v2 said "not found". |

| option | outcome |
|---|---|
| `reopen` waits for every region | Not built: a rescue is for when some are gone. |
| A flag in the catalog for a release whose rows are lost | Not built: it changes what is stored, and needs a command to clear it. |
| Always take such a release back as `Loading` | Not built: hosts would refuse it all through an ordinary rescue, in which they still have its rows. |
| Take it back as `Loading` only once the rescue is over | Chosen. Hosts and clients already refuse that state, and `release complete` already ends it. |

As with `reopen`, the evidence is a table with no rows at all. A backup from the middle of a load still passes.

## The test of an interrupted export to S3

It once allowed the second run one upload. After it was changed to refuse uploads by name, it refused only `.safetensors`, which is all that an export writes beside its manifest. It now refuses all but the manifest.

## The manual, followed again

The guide on loopback under TLS, with a second region, and then the README's PyTorch program through a rollback, a past export, a guard, a release, a second model and expiry. Each score that was compared matched the trainer's, to fp16's rounding. Left as they are:

- A mirror that closes while its release is loading, or that fails, stays under `LOAD` in status for 30 s.
- After `base` is retired, status still lists its tables under `PRECISION` and `EXPIRY`, and `explain` and `expire` still take a bare name for one of them.
- A trainer that blew up 50 rows of 500 in eight steps raised no `scale_changed`. The cause was not looked for; the origin only samples.

## Code that is written twice, or not used

A search for repeated runs of five lines, without generated code, tests, imports and constants, found one piece of real logic: the salvage's rule for merging a row. It is now `mergeRow`.
`deadcode` finds nothing that tests do not reach either, and `vulture` nothing real. `salvage.Open`, a wrapper that only tests called, is gone.
