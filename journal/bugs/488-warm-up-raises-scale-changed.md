# A warm-up from zero raised `scale_changed`

**Fixed.** Found by a model that tested the fix of [170](170-gradual-growth-raises-no-warning.md). No weight was above 0.02, and status advised a rollback.

**Cause.** A row's baseline was its norm after its second step. Under a linear warm-up that grows with the square of the step.

**Fix.** No baseline is below 0.01. That figure was not tried on real training.

**Test.** `TestAScaleWatchTakesNoWarmUpFromZeroForGrowth`.

**Cost.** Growth in small steps raises nothing until a norm of 10.
