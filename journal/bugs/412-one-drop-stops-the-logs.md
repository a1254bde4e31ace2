# One drop stopped each relay's log for up to a minute

**Fixed.** Found by a model that tested the operator's tools, with a `release abort`. The cause, the fix and the test are those of [a drop during a checkpoint](403-drop-stops-a-relays-log.md).
