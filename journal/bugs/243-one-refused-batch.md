# One batch for another model failed the good batches beside it

**Fixed.** Found by a model that tested the clients: 10 of 10, under a certificate for one model.

**Cause.** The check ended the whole stream to the node, and each lane blamed its oldest request.

**Fix.** That stream checks each request, and refuses it in its own answer.

**Cost.** Nothing.

**Test.** `test_a_batch_for_another_model_fails_none_beside_it`.
