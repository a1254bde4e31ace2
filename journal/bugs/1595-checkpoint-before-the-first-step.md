# 1595: A checkpoint that was saved before a mirror's first step was refused

**Fixed.** A refusal of a correct program. A model that tested restarts of trainers found it. It was new with [proofs of descent](../proof-of-descent.md).

**Symptom.** A job loaded a named checkpoint, grew its vocabulary, attached, and saved safetensors at step 0. A restart from that file was refused.

**Cause.** Weights that were as at `attach` never got a digest, even if they had a proof.

**Fix.** If every table had a proof, the digest of the whole model is recorded.

**Test.** `test_weights_that_had_a_proof_may_be_saved_in_any_format_before_their_first_step`. Without the fix, `attach` raised.
