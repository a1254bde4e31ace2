# A mirror misjudged whether coarse weights were its module's

**How it showed.** A mirror [seals the cluster's weights](towers-left-without-a-seal.md) if they are those of its module, rounded or not. It got three cases wrong.

- The cluster had ones and zeros, as of an untrained `LayerNorm`, and the module's weights were up to 0.1 away. They were described and sealed as the module's.
- The module had a pruned bf16 weight of -0, which a grid had made +0. The seal was for the wrong bytes, so `load_dense` refused.
- A table of fp16 or bf16 had rounded the weights more than an earlier grid. They got no seal.

**Found by** a review of that fix.

**Cause.** It guessed at one earlier grid, the coarsest on which the cluster's weights lie. And it sealed its own bytes, after comparing numbers.

**Fix.** No grid is guessed that is coarser than any table's can be. For a format of 16 bits, finer ones are tried too. The seal is for the cluster's bytes.

**Tests.** `python/tests/torch/test_adopted_towers.py`.

**Cost.** Up to 16 more roundings of a tower, once. Weights that an earlier grid rounded to nothing but ones and zeros are not recognised, which is a refusal.
