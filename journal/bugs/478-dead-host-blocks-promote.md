# With `bound: off` in any model, a dead host blocks `promote` for ever

**Fixed.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** After a second `complete`, even `promote --force` was refused.
- **Cause.** The fix of [449](449-cut-host-and-a-second-completion.md) waited out the longest bound of all models.
- **Fix.** It goes by the release's own model. One with no bound does not wait, since its hosts may answer from any old state.
- **Test.** `TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBackUntilItsBound`.
- **Cost.** None.
