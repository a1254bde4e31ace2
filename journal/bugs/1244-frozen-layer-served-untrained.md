# 1244: A frozen layer outside the towers was served untrained

**Fixed.** A model that tested the adapters found it. Another then found the same for a buffer of integers (1423).

**How it showed.** An encoder had `requires_grad=False` and was in no tower, but its BatchNorm went on learning, or it was a moving average of the tower. Nothing raised, and the ranker predicted 57 of 100 clicks, against the trainer's 100.

**Cause.** The `Ranker` made three guesses: that a frozen parameter is final, that so are the buffers and plain tensors of a layer whose parameters are, and that integers are never trained.

**Fix.** All three are gone. Whatever a `state_dict` holds is in a tower, or is listed in `fixed`. A buffer that is not persistent is still taken as a constant, since its author has said that no checkpoint needs it.

**Cost.** A ranker with a frozen layer or an integer buffer outside its towers must list that once. The error names it, and the changelog has the step.

**Tests.** `test_a_frozen_layer_outside_the_towers_is_refused_unless_it_is_listed` and `test_listing_a_layers_parameters_does_not_list_its_statistics` saw no refusal before the fix. Two older tests had asserted the first guess, and now list their frozen layers.
