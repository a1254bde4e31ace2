# Tries against saved names, announcements and interrupted layers

The changes were `49f71603` and `81cb2d99`. Each try ran the real programs in a network namespace of its own, with mock name servers.

## Found

Both were new with `49f71603`, both need clusters with no TLS or with one authority, and both are fixed.

- [A relay on an adopted copy took over the live cluster's hosts](bugs/1925-an-adopted-copy-takes-over-live-hosts.md).
- [A deleted name joined the live cluster to a restore drill](bugs/1926-a-deleted-name-joins-a-drill.md).

## Held

| try | result |
|---|---|
| A layer of 600 kB, published or deleted each second over 2 Mbit/s, while relays and origin nodes were stopped 45 times in two runs of 2 minutes | Of 2,378 lookups 72 were refused, under a bound of 14 s. No answer was torn, wrongly absent, older than an earlier one or past the bound |
| A table dropped twice while its layer crossed, published again at once, and a relay killed | No dropped version was served, and the last arrived whole |
| A drill on the same machine, on a backup and empty folders, while both live relays were stopped for 10 s | The live host served only live rows |
| A zone that fails, with a cut, with a second server that denies its names, and with a restart of every node | The region got its row each time |

## The changed tests

- `TestOnlyANameServersWordReplacesAnAnswer` was half right: a name that is really gone must lose its answer. Its replacement dropped that, and `TestANameThatIsGoneLosesItsAnswers` brings it back. The replacement is now called `TestAFailedLookupLeavesTheLastAnswer`, with the same steps.
- The test of a changed layer whose importer dies has the same steps without its mark. The split of `moveBothRelays` and the new row of the access test ease nothing.
- The four tests that had not been seen to fail each failed with their rule taken out.
- `TestOnlyTheMachineThatSavedTheAnswersReadsThem` passed even when all machines were taken for one. `TestAMachineIsKnownByItsNameAndItsAddresses` fails then.
- No case of `TestANewSessionFinishesTheVersionOfALayerThatItsReceiverHasBegun` needs the condition on the floor. We found no wrong answer that it prevents.

## Leads

- Layers that are interrupted around a resume, in a mesh, or with memory full were only read.
- Beside relays on adopted copies, a host on an empty folder seems to join the live relays while those run, as it does at `c18d1f92`. The copied catalog has their addresses.
- A relay that has moved announces itself for 10 minutes to a retired host's address, where a drill's host may be by then.
