# Shards refuse, or stay behind, after a relay's restart, verdict or shortage of CPU

**Fixed in part.** No answer was wrong.

**Found by** a model that read the journal for known faults. This is a list of thirteen, and not one cause.

| fault | state |
|---|---|
| A relay on a bad path is not found sick while both relays are robbed. | [Shown and fixed](1701-theft-hides-a-bad-path.md). |
| A robbed relay that is late once in each second loses its import. | [Shown and fixed](1151-one-late-moment-moves-an-import.md). |
| A new importer does not wait for the old one's last rows. | [Shown, and fixed for long lags](1702-import-returns-while-rows-pile-up.md). A move still costs a new session or two. |
| A shard refuses when both relays are starved. | A move no longer [leaves one of them with all the work](1700-work-stays-with-an-overworked-stand-in.md). [The rest](1041-starved-relay-holds-its-shard-back.md) is open, and was not tried. |
| Hosts refuse after both relays restart short of `feeds.memory`. | [Open](265-restarts-short-of-feeds-memory.md). Its test still shows it. No verdict takes part, and nothing was tried. |
| Some sick nodes are never found. | [Open](267-verdicts-of-sickness.md). Each would need another detector. Moving back makes a wrong verdict cheaper, so it may now be safe to drop the excuse of a full way back. That was not tried. |
| Hosts fall off the log when a relay that is short of CPU stands in. `wide` stays behind at 1.6 million rows a second. The origin drops connections to a surviving relay. | Not shown again, and not ruled out. They need more cores than we had, and the first two concern catching up. |
| Hosts refuse after faults on cores that are over 80% busy. Phases of relays' faults are not normal after 40 s. | Not played again, and not ruled out. |
| `sick-relay` failed a million rows on a stalling disk. It and three other scenarios [miss a limit](269-lab-scenarios-miss-their-limits.md). | Not traced. No run had a stalling disk, and the other three were not played. |
