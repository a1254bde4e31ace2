# A restore that was killed before its switch left `base` served

**Fixed.** It was a known issue with no test.

- **How it showed.** In the new cluster `base` answered "not found". If the export had rows of `base`, it had its receipt, and served the model from before the old cluster's last switch.
- **Fix.** The restore works out before its first row which releases it is to leave. It opens their tables with its own, even those that it has no rows for, and ends their load only after the switch. So hosts refuse them as in any first load, and name the import.
  A second run takes the switch up again if `base` is still refused, although the first had completed the other release.
- **Test.** `TestARestoreThatIsKilledBeforeItsSwitchServesNoOtherRelease`, which failed first.
- **Rejected on paper.** Asking for the switch before the first row only records the wish: `base` answers until the other release is complete. A warning in status stops no lookup.
- **Cost.** A region that is to stay on `base` refuses it until the other regions have switched. Status does not warn, as for any first import that was killed, since it may be a slow one.

A salvage, or an import of only some of a release's tables, makes no switch. It [fails](702-restore-leaves-the-wrong-release-live.md), and the empty `base` answers as it did before the import.
