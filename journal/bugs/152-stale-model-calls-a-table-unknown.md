# A host past one model's bound calls its new table unknown

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** Any one ready model passed for proof of a fresh catalog.
- **Fix.** The table's own model must be ready, or all models if its release is unknown.
- **Test.** `TestWhatACutOffRegionVouchesFor`.
- **Cost.** A misspelt release gets a refusal while any model is stale.
