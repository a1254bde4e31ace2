# A model that is named like a release overwrites and expires it

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** The unrecorded model's `items@video` stayed in the list of tables, ahead of the release's. Python took `model=` for a release's name.
- **Fix.** The resolver leaves such tables out, the model may be renamed while nodes run, and the publisher checks whose release it is.
- **Test.** `TestAModelThatIsNamedLikeAReleaseHasNoEffect`, `test_after_a_switch_a_new_trainer_must_name_its_release`.
- **Cost.** None.
