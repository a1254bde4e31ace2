# 2210: A Ranker's first calls on two threads could crash the process

**Fixed, by a cause that was inferred.** It was there before the other fixes of its day.

**Found by** a model that was looping `test_an_ordinary_model_is_served[regrouped]`, with Python switching threads every 0.1 ms, to trace bug 2211 below.

**How it showed.** Three processes of four died of a segmentation fault. In the two whose stacks were kept, a traced call was in `tolist`, and in one of those the other thread was making an operator's Python object. It was never seen at the usual switch interval.

**Cause.** PyTorch makes that object when a dispatch mode first needs it, and its dispatcher keeps a borrowed pointer. We take it that two threads each made one, and that the second replaced and freed the first.
A small program without Freshet did not show this, perhaps because PyTorch had already made the operators that it used.

**Fix.** Each `Ranker` first makes the objects of all registered operators. That takes 0.12 s for 3,610 of them, once in a process. Six processes of six then ran the same loop for a minute, with no crash.
An operator that is registered after the last `Ranker` was made is not covered.

**Test.** `test_no_traced_call_is_the_first_to_need_an_operators_object`, which failed without the fix. It checks the rule, and not the crash. Nobody else has tested this fix.

## 2211: Such calls can leave a Ranker watching shapes

**Open.** No answer is wrong. Found by a model that [tested the generators](../tries-against-samples-names-and-generators.md), when the same test failed once in three plain runs. In the loop it fails about once in twenty, also on `102c2244`.

The `Ranker` then traces the first call of each new shape, which is slower. We take it that both threads fill the module's buffers, and that the loser's look like a mask outside the model.
Counting only the masks that a search reaches could miss a real cache, and taking first calls in turn could deadlock calls that wait for each other. Neither was built. The test is unchanged, so it can still fail now and then.
