# A trainer that restarts without its checkpoint

**The problem.** A model that tested the manual restarted a trainer with new random weights. `attach` published them over the live model, whose cosine with the old rows fell below 0.1, and status said that all was well.
A restart from an older checkpoint differs from the origin in most rows too, and must go on working.

**The rule.** Weights replace the origin's only on evidence that they are from the same run, or with `other_run="replace"`. [succession.py](../python/src/freshet/succession.py) has it.

## Options

These were reasoned about. Only the last was built.

| option | why not |
|---|---|
| An id of the run in the checkpoint | It adds a key to the user's `state_dict`, and older checkpoints lack it. |
| A least cosine, or a least share of equal rows | Any value is a guess. A dense optimizer leaves no row equal, and constant initial weights have a cosine of 1. |
| Accept only what `load_state_dict` has set | It needs no statistics, but refuses `from_pretrained`, `copy_`, a pickled model and a load in place. |
| Recognise an initialiser's work | Models call `normal_` themselves as often as they call `nn.init`. |
| Only a test of resemblance | A trainer with a fixed seed draws the run's first weights again, which resemble the trained ones closely. A tower of nine weights can show no resemblance. |
| **A load that was heard; or else a resemblance, in weights that are not the run's first** | Chosen. |

- **Resemblance** is a sign test. It pairs rows, and asks of each column which row is larger. Weights that are drawn alike for every row agree with any others half the time, whatever the scale, the rounding or the columns' means. Its one constant is the chance of a false acceptance, and is not tuned to a model.
  Pairing neighbouring columns would be fooled by a column that always begins at 1.
- **The run's first weights** are known by a hash in the table's receipt, one for each rank. One hash for the table would have needed a collective in `attach`, which hangs if one rank attaches again alone. A mirror records them for its eight largest tables, and none for weights that were loaded.
- **A frozen table** always has its first weights, and under `auto` the origin's grid may be coarser than today's. So a row counts as unchanged if it is within half of the largest step on which the origin's row lies.
- **Raw ids.** A new model has only its shared row, which under a fixed seed may equal the origin's. The first version took that for "nothing changes", and `extra_rows="delete"` would then have emptied the table. A shared row now proves nothing while the shard has other rows.
- **Each parameter of a tower** is judged alone, so that a pretrained encoder does not speak for a random head. A part under 1,024 weights may lean on another.

**What it leaves.** `load_state_dict` is taken at its word, even for another run's checkpoint. [Bug 720](bugs/720-random-weights-pass-for-a-checkpoint.md) has narrowed both kinds of evidence. A fixed seed is not recognised after a change of the table's size, or if the trainer has taken steps before `attach`.
A trainer that loads by `copy_` the very checkpoint with which it first attached is refused: it cannot be told from one with a fixed seed.

**Tests.** `test_restarts.py`. Other tests attach unrelated models to the tables of a shared cluster, so their `publisher` fixture makes `"replace"` the default.
