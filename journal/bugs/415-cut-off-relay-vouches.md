# A relay that is cut off pins new readers to the old release

**Fixed.** Found by a model that tested the clients, with a script on the real programs.

- **Cause.** A relay that had caught up once vouched for the live release for good.
- **Fix.** It vouches only for 5 seconds after a mark. Ready hosts still vouch, or no ranker could start during a cut.
- **Test.** `TestWhatACutOffRegionVouchesFor`.
- **Cost.** With releases, no reader starts in a region that is past its bound.
