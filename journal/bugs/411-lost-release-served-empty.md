# In a cold start, a late region's release goes live with no rows

**Fixed.** Found by a model that checked clients' records under faults, with a script on the real programs.

- **Cause.** The check of its rows was left to a `reopen` that never came.
- **Fix.** Such a catalog is not taken back until the cold start has ended, or has shown the origin to be behind.
- **Test.** `TestARegionThatReturnsDuringAColdStartServesNoEmptyRelease`.
- **Cost.** Its other changes wait too.
