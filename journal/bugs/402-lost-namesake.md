# A release that is created again takes the state of its lost namesake

**Fixed.** Found by a model that checked clients' records under faults, with a script on the real programs.

- **Cause.** Lost records were matched by name alone.
- **Fix.** One that was created under another revision changes nothing.
- **Test.** `TestAReleaseTakesNothingFromALostNamesake`.
- **Cost.** A region that served the namesake refuses until the new one is complete.
