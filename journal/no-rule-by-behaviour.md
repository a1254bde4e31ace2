# No rule by behaviour finds every stale cache, or every checkpoint of another run

## The problem

Two families of wrong answers have been mended case by case: [a cache outside the model](caches-outside-the-model.md), and [a checkpoint that names no run](restarts-without-a-checkpoint.md). We looked for one rule for each that would judge by behaviour, and would let the inspection of objects be deleted. There is none. The inspection stays, and the expected failures do too.

The bar is two worlds with the same evidence, of which one must work. A model wrote these arguments, and another has [checked them](#a-second-reading). Not all of them stand.

## A cache outside the model

**Answers and operators cannot show it.** Take these two programs, where the constant `C` equals the first bias that is served.

```python
if not KEPT:
    KEPT.append(self.bias.item())
return self.linear(x) * KEPT[0]  # a stale cache

if not KEPT:
    KEPT.append(self.bias.item())
return self.linear(x) * C        # a constant, and a note of the first bias
```

For any sequence of weights and inputs, they run the same operators on the same arguments, give the same answers, and leave the same objects. A run of nine calls over three sets of weights confirmed that. Refusing the coincidence does not help: the cache may hold any function of the bias, so every constant is such a coincidence.

A cache is filled once, so a process never sees one set of weights both with and without it. That defeats each of these rules, which were reasoned about and not built.

| rule | why it fails |
|---|---|
| After a refresh, compare with a fresh evaluation | A fresh copy of the model reads the same global variable, and agrees. |
| Check that the answer still moves with the weights | Both programs' answers move with every weight, the bias included. |
| Check that the call takes the same numbers again | It refuses a model that logs its weights once, and serves `CACHE.setdefault(key, self.bias.item())`. |
| Make the first call with decoy weights | It fills caches and logs with the decoy, and a cache on a rare branch is filled later. |
| Evaluate in a process that has had no call | That does differ from a stale cache, but also from a setting that the program has changed since. It checks only the inputs that are replayed, and needs a second copy of the program's state. |

**Perfect knowledge of the data's flow cannot show it either.** Suppose that the interpreter recorded where each number came from. One ranker keeps each user's best ids in a global dict, to save work. Another keeps them there so as not to show them twice. In both, numbers from old weights and an input reach a later answer. The first is stale, and the second must outlive a refresh. Only the purpose differs.

**So one rule could only be a ban:** no call may change anything outside the model that its code reads. It would end all the expected failures. It would have to look at all reachable objects around every call, and would refuse a vocabulary that grows, a cache of features and a window of latencies. Those programs are right, and were allowed in `cce6a6c3`.

Tensors are under such a ban already, because a trace sees each read of one, and an argument is another way in. The search for a rule did find [a gap between the two](bugs/1120-weights-numbers-pass-for-a-mask.md), which is closed in part.

## A checkpoint of another run

The earlier argument was that the live run could have passed through the same weights. The origin could answer that by recording a hash of each state that the run saves. This argument holds whatever the origin records.

A job may load an older checkpoint, train with no mirror, save safetensors, and attach. That must work. Let two runs of one seed have the same first steps, and then get different data. The second run's checkpoint has the very bytes that such a job makes from the first run's early checkpoint and the second's data. The live run, and so all that the cluster has ever seen, is the same in both worlds. If the runs part at the first step, the job has begun from the run's oldest checkpoint, which must work too.

**Nor do the weights give a usable hint.** The table has the cosine between a checkpoint's change since the first weights and the live model's, after 200 steps. The model is like that of `test_restarts.py`, the figures are for its embedding, and each is from one run.

| the checkpoint's steps | the live run's own | its checkpoint of step 2, trained on other data | another run of the seed |
|---|---|---|---|
| 2 | 0.22 | 0.22 | 0.13 |
| 10 | 0.59 | 0.56 | 0.48 |
| 50 | 0.94 | 0.90 | 0.88 |
| 200 | 1.00 | 0.97 | 0.96 |

The first two columns must be accepted, and the last refused. Age moves the figure far more than the run does.

**So only a name can tell, and one rule could only demand a name.** That would refuse every restart from safetensors, from `torch.distributed.checkpoint` and of a sharded TorchRec model. A name in the weights' last bits would survive those formats, but Freshet must not change a trainer's weights. A try at [losing the name less often](bugs/1031-run-first-published-without-a-name.md) let other runs in, and was removed.

## A second reading

A model that wrote neither the code nor these arguments tried to refute each. It did not repeat the two experiments.

| argument | verdict |
|---|---|
| Answers and operators cannot show a cache. | **It stands.** No rule that sees only those can serve the second program and refuse the first. But that rules out an exact rule, and not a safe one: today's `Ranker` refuses both. |
| The five rules in the table fail. | **It stands.** Each either serves a stale cache or refuses a sound program. The last would find every stale cache on the inputs that it replays, so its faults are false refusals, other inputs and its cost. |
| Knowing the data's flow cannot show it. | **It stands only for numbers that depend on an input too.** The best ids of a user are such numbers. |
| So all the expected failures must stay. | **Refuted.** In the other four, numbers flow from weights alone into a later answer: by an untraced call, by `self`, as small integers, or in an object that is called for its effects. The `Ranker` already refuses that flow wherever it sees it, so no program that must work stands in the way. These are open bugs that would cost time to find, and not cases without evidence. |
| One rule could only be a ban on all changes outside the model. | **Refuted.** A narrower one would do: no call that takes numbers from weights or scores may change what its code reads outside the model. It serves a growing vocabulary or a window of latencies in any call that takes none. It still needs every call traced, and refuses the ranker that remembers what it has shown. Neither rule sees numbers that leave the process. |
| Tensors are under such a ban already. | **Refuted.** A tensor that is built from numbers is trusted whenever their taking was not heard. [1181](bugs/1181-numbers-that-no-trace-heard.md) was such a case, and what remains of [1120](bugs/1120-weights-numbers-pass-for-a-mask.md) is another. |
| No record at the origin can tell an unnamed checkpoint of another run. | **It stands.** Both worlds have the same bytes and the same history at the cluster. It needs only that training with no mirror is allowed. |
| The weights give no usable hint. | **It stands, but not by the table.** In each row the last figure is the lowest, so a limit that depends on age would separate these single runs. The proof is the argument before it: a checkpoint in the second column can have the bytes of one in the third. |
| Only a name can tell, and demanding one refuses safetensors. | **It stands for programs that do not change.** A trainer could give `attach` a name that it keeps beside a checkpoint of any format. That would protect only those who use it, and was not built. |
