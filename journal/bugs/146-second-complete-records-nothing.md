# A second `complete` records nothing, so part of a release goes live

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** Versions were kept only on leaving Loading.
- **Fix.** Later ones are kept in `Latest`, and readiness goes by them and by reports made since. Replacing `Versions` would have made restarted hosts refuse a canary.
- **Test.** `TestASecondCompletionCoversTheRowsSinceTheFirst`.
- **Cost.** Reports carry a revision, so a host of an earlier version is never ready for a newly completed release.
