# Leads in restores and releases that were no loss

Models that tried to break the fixes left these leads. Each was followed by reading, unless it says otherwise. The leads that were real are in [bugs/](bugs/README.md).

| lead | outcome |
|---|---|
| One model's canary keeps all readers from starting in a new region. | True, and kept. Status names the command that ends it. Letting the other models' readers start would have an older library take that model's first release for the live one. |
| The `release create` that an import prints lacks `--without`. | The extra table stays empty, and `complete` refuses and names it. Printing `--without` would be wrong for an export of only some tables. |
| `retire` goes by a stale file, or runs during a rollback. | It asks every region that the catalog has, whatever the file says, and is refused while a rollback runs: `TestAReleaseIsHeldWhileItIsRolledBack`. |
| A model that only a late region knows is served empty after a rescue. | A first release has no completion to prove, so its rows go back to the backup's like any others that nobody has salvaged. The region sets them aside first, and status says so. |
| A second rescue mixes histories in one `set-aside-N`. | It can, if the first one's folder was neither renamed nor deleted. But each partition is a file with its own history, none is overwritten, and a salvage judges each by itself. |
| After an upgrade, a table that was retired for `base` refuses v2's trainer. | True, with a clear error: that is the fix by which `retired` reaches the live release. The changelog's step now comes before the upgrade. |
| `--doubtful keep` proves an empty release whole. | No: on the real programs, `reopen` refused. |
