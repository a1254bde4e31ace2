# After a switch, a trainer that names no release overwrites `base`

**Fixed.** Found by a model that tried what the documents admit, with a script on the real programs.

- **Cause.** The origin could not tell a default from a choice, and took any paced rows.
- **Fix.** `Rows.names_release` tells them apart. A mirror that began while its release was live goes on, as documented.
- **Test.** `TestAfterASwitchANameMustSayItsRelease`, `test_after_a_switch_a_new_trainer_must_name_its_release`.
- **Cost.** Earlier libraries cannot write to `base` while it is live nowhere.
