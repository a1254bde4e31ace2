# The training of a new release counts as its first publish

**Fixed.** Found by a model that tested the fix of 494 for mirrors, which caused it. No rollback reached the time between the release's completion and its switch.

- **Cause.** A mirror's load ends only once its release is live, and the span was recorded then.
- **Fix.** It records none for a release that is live nowhere, since the completion covers that.
- **Test.** `test_the_training_of_a_release_until_its_switch_is_no_first_publish`.
