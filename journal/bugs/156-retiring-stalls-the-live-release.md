# Retiring a release stalls the live one

**Fixed in part.** Found by a model that tested feeds, with a script on the real programs.

- **Cause.** Tables were dropped one after another, and each drop ends the model's sessions.
- **Fix.** The drops go out together. Each still ends the sessions, so the stall is only shorter: ending it takes one log entry for all tables.
- **Test.** None yet.
- **Cost.** None.
