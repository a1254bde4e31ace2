# Bugs against the promises

One file each. Those with a number were found by reviews of the promises, and the rest along the way.

**A bug with no mark here is fixed.** One that is marked *open* or *fixed in part* is among the [known issues](../../docs/known-issues.md), and a test holds this list to that.
Each file tells its story as it stood when it was written, so it may call a test "expected to fail" that passes today. Where a file and this list differ, trust the list.

- 1: [Part of a mass delete never reached a region](01-lost-deletes.md)
- 2: [A mirror that was left wrote old weights over later rows](02-left-mirror-overwrites.md)
- 3: [Trained rows were never published, while `flush` succeeded](03-unpublished-rows.md)
- 4: [Leaving `attach` dropped rows, and a second `close` succeeded](04-leaving-drops-rows.md)
- 5: [`load_dense` succeeded with missing, scrambled or mixed weights](05-load-dense.md)
- 6: [An export succeeded without a table, or over damaged files](06-export-lacks-a-table.md)
- 7: [A member that was admitted while it reloaded skipped committed entries](07-admitted-while-reloading.md)
- 8: [The fast restore took a host backward](08-fast-restore.md)
- 9: [A host was restored while its frontier was held back](09-held-back-frontier.md)
- 10: [A client returned an answer that had passed the bound on its way](10-late-answers.md)
- 11: [Forgetting a writer undid its fence](11-forgotten-fence.md)
- 12: [An upgraded cluster served the rows of another cluster's folder](12-folder-without-an-id.md)
- 13: [A relay's folder was accepted in another region](13-relay-in-another-region.md)
- 14: [Importing a salvage deleted and overwrote the origin's rows](14-importing-a-salvage.md)
- 15: [A publish was acknowledged on one disk, once a member came back from a lost history](15-acknowledged-on-one-disk.md)
- 16: [A member that an override had gone on without could lead with its lost log](16-lost-log-leads.md)
- 17: [Going back to the newer folders, one node at a time, overwrote them](17-newer-folders-overwritten.md)
- 18: [An override told two running members each to go on alone](18-two-members-go-alone.md)
- 19: [An override discarded the rows of a running node that was still loading](19-override-while-loading.md)
- 20: [An override behind a cut destroyed what the healthy majority acknowledged](20-override-behind-a-cut.md)
- 21: [An override destroyed the last copies in a region](21-override-replaces-region.md)
- 21: [An override destroyed the last copies on an intact disk that came back](21-returning-disk.md)
- 22: [An origin that knew it was behind acknowledged publishes](22-behind-origin-acknowledges.md)
- 23: [A salvage left out rows that its folders had](23-salvage-left-rows-out.md)
- 24: [After a restore, relays and hosts went backward](24-backward-after-restore.md)
- 25: [Regions kept a catalog that the origin had lost](25-lost-catalog.md)
- 26: [A host that knew it had the last copy did not save it](26-host-keeps-last-copy.md)
- 27: [An override let a replaced trainer back in](27-override-lets-trainer-back.md)
- 28: [A loss went unseen after 256 terms, or with no new term](28-unseen-loss.md)
- 29: [A log that had lost its newest file passed for a shorter one](29-lost-log-file.md)
- 30: [An override did nothing if a voter was lost as a learner caught up](30-override-with-a-learner.md)
- 31: [An override brought back relays that had been replaced](31-replaced-relays-return.md)
- 32: [A member that was restored from before its own override never caught up](32-restored-from-before-its-override.md)
- 33: [An override sent unchanged rows again](33-override-resends-rows.md)
- 34: [With a large backlog, a group changed its leader again and again](34-walks-under-the-lock.md)
- 35: [A link stopped for good when a count of segments wrapped](35-counter-wraps.md)
- 36: [A `DataLoader`'s workers crashed the trainer, or jammed its publisher](36-dataloader-workers.md)
- 37: [At about 550 large tables every origin node panicked](37-many-tables.md)
- 38: [A dense layer starved rows past the bound, and hot rows starved a layer](38-layers-and-rows.md)
- 39: [One group that stood still kept a node's whole log from being cut](39-log-pinned.md)
- 40: [An empty Raft entry in mid-term left a partition unfed](40-stranded-session.md)
- 41: [No trainer could start while two origin nodes could not reach each other](41-origin-nodes-cut-apart.md)
- 42: [Trainers that each missed another origin node could not publish, and host names made a node sick](42-trainers-cut-from-different-nodes.md)
- 43: [One host's bad `--advertise` stopped every new Go reader of its region](43-bad-advertised-address.md)
- 44: [A host that met a replaced relay forgot the new ones](44-host-forgets-new-relays.md)
- 45: [After a failover, a follower's feeds grew with every publish](45-follower-memory.md)
- 46: [One damaged TLS record ended a Python trainer](46-broken-connection.md)
- 47: [A TorchRec step without a lookup crashed the trainer](47-step-without-lookup.md)
- 48: [On a thin budget, relays lost their connections and did not get them back](48-thin-budget.md)
- 49: [A relay that was refilled took twice its rows](49-refill-memory.md)
- 50: [A relay that started empty stalled its sibling's lookups](50-an-empty-sibling.md)
- 51: [A relay or host exited at every start once its disk was read-only](51-read-only-disk.md)
- 52: [One flipped bit in `IDENTITY` kept an origin node from starting](52-damaged-identity.md)
- 53: [A stranger could fill any node's memory](53-unread-refusals.md)
- 54: [A host's certificate deadlocked every origin node](54-key-updates.md)
- 55: [Any relay could switch the bound off for good](55-forged-catalog.md)
- 56: [One receiver's requests took all of its sender's time](56-requests-under-the-lock.md)
- 57: [Any certificate could fill an origin node's memory](57-unread-answers.md)
- 58: [One publish with chosen ids hung the origin, and again at each start](58-chosen-ids.md)
- 59: [A host could hide other nodes from readers, or end their feeds](59-a-host-hides-others.md)
- 60: [A reader believed a host of any region](60-hosts-of-another-region.md)
- 61: [A relay that fed a region nothing moved all of a healthy relay's imports](61-verdicts-of-a-stranger.md)
- 62: [A host could write control codes to the operator's terminal](62-control-codes.md)
- 63: [A bit that flipped on a row's way into a store was served as published](63-flips-on-the-way.md)
- 64: [A flipped bit in the index hid a row, and no audit mended it](64-flipped-index.md)
- 65: [Rows that were wrong under good checksums were served and fed](65-wrong-rows-under-good-checksums.md)
- 66: [A flipped frontier dropped rows, under a valid proof of freshness](66-flipped-frontier.md)
- 67: [A flipped version and an election left a region unfed](67-flipped-version-and-election.md)
- 68: [Some traffic between sites was in no budget](68-uncounted-traffic.md)
- 69: [Status showed a lowered budget as in force while its senders lacked it](69-unconfirmed-budget.md)
- 70: [One region's slow link made every region refuse](70-slow-entry.md)
- 71: [A relay that kept freezing or dropping off took its shard out](71-relays-that-come-and-go.md)
- 72: [A shard that lost both relays failed lookups, though its plain hosts were ready](72-hosts-without-relays.md)
- 73: [A reader failed rows that hosts would have answered](73-partly-ready-hosts.md)
- 74: [An origin node was ready before it had rejoined](74-ready-before-rejoined.md)
- 75: [Status called the last serving relays "safe to stop"](75-last-relays-safe-to-stop.md)
- 76: [Idle and dead relays kept their part of the way back](76-the-way-back.md)
- 77: [An origin node with a slow path was never found if no other had rows for that path](77-slow-path-from-the-only-feeder.md)
- 78: [`sick-origin` and `sick-relay` failed: a wrong excuse, and trials at the wrong times](78-trials-and-excuses.md)
- 79: [In a mesh with many relays, one that had been mended stayed sick](79-mended-relay-stays-sick.md)
- 80: [Siblings that were cut only from each other both refused](80-siblings-cut-apart.md)
- 81: [A region with narrow rows took over 40 minutes to recover from a cut of 30](81-narrow-rows-recover-slowly.md)
- 82: [With a narrow way back, a region took minutes to catch up](82-narrow-way-back.md)
- 83: [With large dense layers, a region refuses though its link has room](83-large-layers.md) (what remains is bug 263)
- 101: [Going back to an export from during a load deletes most of the live release](101-export-during-a-load.md)
- 102: [An import into a release takes another release's table](102-import-takes-another-releases-table.md)
- 103: [Salvaging one model with an export deletes another model's rows](103-salvage-deletes-another-model.md)
- 104: [One model's salvage puts the next one's in doubt](104-second-models-salvage-in-doubt.md)
- 105: [After a brief error, an export passes an old snapshot off as new](105-old-export-passes-for-new.md)
- 106: [A rollback to a minute inside a rescue serves the backup](106-rollback-into-a-rescue.md)
- 107: [After a rescue, a release that had only partly crossed goes live](107-part-of-a-release-goes-live.md)
- 108: [`reopen` serves half a release, from a backup of the middle of its load](108-reopen-serves-half-a-release.md)
- 109: [A host serves a refilled release before it has the rows](109-refilled-release-served-early.md)
- 110: [A rescue brings back the rows of a release's emptied table](110-rescue-brings-back-an-emptied-table.md)
- 111: [A rollback stays "done" after an override has lost part of it](111-rollback-stays-done-after-an-override.md)
- 112: [A salvage of a log with no checkpoint undoes a rollback](112-guess-undoes-a-rollback.md)
- 113: [Some salvages have no right `--doubtful`, and two can be imported in the wrong order](113-no-right-choice-for-a-salvage.md)
- 114: [A rollback on a closed origin never ends](114-rollback-on-a-closed-origin.md)
- 115: [A rescue brings back a retired release, which crosses unpaced](115-rescue-brings-back-a-retired-release.md)
- 116: [On a full link, the upgrade's steps stop a region's lookups](116-upgrade-on-a-full-link.md)
- 117: [A model that was removed blocks every `reopen`](117-removed-model-blocks-reopen.md)
- 121: [An empty origin node passed `/readyz`](121-ready-without-rows.md)
- 122: [A full link filled every origin disk](122-full-link-fills-the-disks.md)
- 123: [A burst of dense layers filled the origin's disks](123-burst-fills-the-disks.md)
- 124: [A cold start went on beside emptied relays](124-empty-relays-as-witnesses.md)
- 125: [A cold start waited for good for a relay that was running](125-cold-start-waits-for-a-removed-relay.md)
- 126: [A relay with a read-only or hung disk kept a cold start waiting](126-stuck-disk-holds-a-cold-start.md)
- 127: [A killed trainer's request landed over its successor's rows](127-killed-trainer-lands-late.md)
- 128: [After `resume` on old disks, a host goes backward](128-resume-lets-a-host-go-backward.md)
- 129: [Publishes went on beside a host that was known to be ahead](129-publishes-beside-a-host-that-is-ahead.md)
- 130: [An origin node that is frozen with its clock breaks the bound](130-frozen-origin-node.md) (fixed in part)
- 131: [A running machine that is rolled back loses publishes unseen](131-rolled-back-while-running.md) (what remains is outside the fault model)
- 132: [`replace` gave seats to a node that was down, and hung](132-seats-for-a-node-that-is-down.md)
- 133: [`verify` may never end](133-verify-never-ends.md)
- 134: [A group can wait again after a good `resume`](134-waits-again-after-a-resume.md) (fixed in part)
- 135: [Many trainers that open together, or many publishes that time out, can stall the origin](135-many-openings.md) (fixed in part)
- 840: [An overloaded origin that shares several cores with other processes still lets its feeds fall behind](840-overload-on-shared-cores.md) (fixed in part)
- 136: [`drain` stranded a shard whose relays did not know the new nodes](136-drain-strands-a-shard.md)
- 137: [A group on two voters raised no warning](137-two-voters-no-warning.md)
- 138: [After a crash, the log grew to 3.5 times the checkpoints](138-log-grows-after-a-crash.md)
- 139: [`after` passed a sequence that was never published](139-after-passes-an-unpublished-sequence.md)
- 140: [Members did not compare their expiry clocks or their record of changes](140-state-that-is-not-compared.md)
- 141: [A first release ignores its own limits, so `ttl: off` lets live rows expire](141-first-release-ignores-its-limits.md)
- 142: [A model that is named like a release overwrites and expires it](142-model-named-like-a-release.md)
- 143: [An empty `--table` or `--region` means all of them](143-empty-flag-means-all.md)
- 144: [One stale file makes imported rows expire early](144-stale-file-expires-imported-rows.md)
- 145: [`release complete` accepts an interrupted import](145-complete-accepts-an-interrupted-import.md)
- 146: [A second `complete` records nothing, so part of a release goes live](146-second-complete-records-nothing.md)
- 147: [A release goes live while it is being rolled back](147-promoted-during-a-rollback.md)
- 148: [A new region serves a canary, or the release of a removed region](148-new-region-serves-a-canary.md)
- 149: [After a switch, `drop` says "Dropped", and every row is still served](149-drop-misses-the-live-table.md)
- 150: [After a switch, a trainer that names no release overwrites `base`](150-trainer-overwrites-base.md)
- 151: [A ranker on an earlier library stays on `base` in silence](151-old-ranker-stays-on-base.md)
- 152: [A host past one model's bound calls its new table unknown](152-stale-model-calls-a-table-unknown.md)
- 153: [A new reader beside old disks answers from the old release](153-new-reader-on-the-old-release.md)
- 154: [Two tables whose names collide in 44 bits share their rows](154-two-names-share-rows.md)
- 155: [With many releases, relays hang up on every plain host](155-many-releases-cut-off-hosts.md)
- 156: [Retiring a release stalls the live one](156-retiring-stalls-the-live-release.md)
- 157: [Retired releases use up the catalog for good](157-retired-releases-use-up-the-catalog.md) (fixed in part)
- 158: [`retire` deletes a release that a ranker has just begun to read](158-retire-misses-a-recent-reader.md)
- 161: [A burst of deletes, or one large one, leaves a silent gap in every node's history](161-deletes-leave-a-gap-in-the-history.md)
- 162: [A rollback evicts the history that it reads, and stops half done for good](162-rollback-evicts-its-own-history.md)
- 163: [Drained nodes delete the history that a rollback is reading](163-drained-nodes-delete-a-rollbacks-history.md)
- 164: [After a wrong clock, a rollback or `export --at` takes the wrong minute, and succeeds](164-rollback-after-a-wrong-clock.md)
- 165: [A rollback spreads one member's wrong row](165-rollback-spreads-a-wrong-row.md)
- 166: [A rollback to before the first import empties the live model unasked](166-rollback-empties-the-live-model.md)
- 167: [A rollback on a full link takes the region past the bound](167-rollback-on-a-full-link.md)
- 168: [A rollback waits for a region that is cut off, while healthy ones serve the bad rows](168-rollback-waits-for-a-cut-off-region.md)
- 169: [After `history` is shortened, or a clock has been ahead, a good rollback is refused](169-good-rollback-is-refused.md) (fixed in part)
- 170: [A table can grow 390,000 times with no warning](170-gradual-growth-raises-no-warning.md)
- 171: [Publishes in flight passed `max_move`](171-publishes-in-flight-pass-max-move.md)
- 181: [On a GPU, a Ranker on its own stream scores with freed memory](181-ranker-reads-freed-gpu-memory.md)
- 182: [A Ranker moves to a release with other sizes or tables](182-ranker-moves-to-other-sizes.md)
- 183: [A Ranker scores one release's rows with another's tower](183-ranker-mixes-two-releases.md)
- 184: [A Ranker points another model's stand-in at its own table](184-ranker-redirects-another-models-table.md)
- 185: [What a call leaves in the model outlives each refresh](185-calls-outlive-refreshes.md)
- 186: [A stand-in with other options than the trainer's scores wrongly](186-stand-in-with-other-options.md)
- 187: [A sharded EmbeddingCollection has another order than its stand-in](187-sequence-features-in-another-order.md)
- 188: [A mean-pooled table that is sharded by row pools otherwise than its stand-in](188-mean-of-row-sharded-table.md)
- 189: [With raw ids, the stand-in applies weights that the trainer ignores](189-weighted-raw-ids.md)
- 190: [A mirror follows an embedding that the model has replaced](190-replaced-embedding.md)
- 191: [Under autocast, load_dense leaves the old tower scoring](191-load-under-autocast.md)
- 192: [Trained parameters that no table carries are served untrained](192-parameter-outside-towers.md)
- 193: [A tower with a raw input in a lossy table scores far off](193-lossy-tower-scores-far-off.md)
- 194: [With an exported model, both arms of an A/B test serve one release](194-exported-arms.md)
- 195: [A Ranker keeps a tower that it reaches by a computed name or a later global](195-tower-reached-by-a-global.md) (fixed in part)
- 196: [A sharded mirror of only a tower neither publishes nor raises](196-tower-only-mirror.md)
- 197: [One fused optimizer moves rows that no block publishes](197-fused-moving-average.md)
- 198: [A nested backward pass has a half-updated tower published](198-nested-backward-pass.md)
- 199: [A mirror publishes perturbed weights](199-perturbed-weights.md)
- 200: [A flush succeeds while rows have expired, and a new mirror brings them back](200-expiry-and-the-mirror.md)
- 201: [Sharding by grid is accepted untested, a loaded export keeps old towers, and an error in atexit keeps status 0](201-grid-export-and-atexit.md)
- 202: [While hosts are silent, a Ranker's calls wait out each other's timeouts](202-calls-queue-behind-timeouts.md)
- 203: [Lookups of raw ids raise IndexError](203-raw-id-index-error.md)
- 204: [With Inductor's freezing, a Ranker fails from its ninth tower on](204-frozen-compile.md)
- 205: [After a switch to other shapes, a Ranker's copies and pickles raise](205-copies-after-a-switch.md)
- 206: [Attaching on one replica hangs the trainer's next new_group](206-attach-hangs-new-group.md)
- 207: [With PyTorch 2.4 or 2.5, the check for FSDP raises AttributeError](207-old-pytorch.md)
- 208: [A resumed mirror publishes no training while its differing rows are paced](208-resumed-mirror-holds-back-training.md) (fixed in part)
- 209: [A causal mask is refused without its name, and two kinds of sound export are refused](209-unclear-refusals.md)
- 210: [The last step stays unpublished while a trainer evaluates, and edits through .data wait for the sweep](210-last-step-waits.md) (fixed in part)
- 211: [A folder with parts of two saves is imported as a mix](211-import-mixes-two-saves.md)
- 212: [One file hides the rest of a folder's checkpoint](212-one-file-hides-a-checkpoint.md)
- 213: [A tied table inside another module is left out](213-nested-tied-table-left-out.md)
- 214: [Managed collisions that were resumed on fewer ranks get the wrong shared rows](214-resharded-slots.md)
- 215: [A chunk whose own CRC fails is published](215-damaged-chunk-published.md)
- 216: [Half a download is published, if it is named by its index or file](216-half-a-download.md)
- 217: [A checkpoint with moved columns, or without a table or a tie, is imported with exit 0](217-checkpoint-lacks-what-rankers-need.md)
- 218: [An import replaces the live tower with one that no ranker can load](218-import-replaces-the-tower.md)
- 219: [A damaged `.metadata` crashes or hangs the import](219-damaged-metadata.md)
- 220: [One cut download ends an import from S3 halfway](220-cut-download.md)
- 221: [From S3, an import keeps memory, ignores Ctrl-C and misses the region, and `salvage` reads no export](221-s3-memory-interrupts-and-regions.md)
- 231: [A Python publish that Ctrl-C had ended landed over later rows](231-interrupted-publish.md)
- 232: [One lookup that repeated a layer's id stalled a shard](232-repeated-layer.md)
- 233: [Interrupted lookups hung a Python reader for good](233-interrupted-lookups.md)
- 234: [A host never took back the room of a small gRPC answer](234-small-answers-keep-room.md)
- 235: [Lookups that named a layer escaped a host's limit on memory](235-layers-escape-admission.md)
- 236: [One message of 90 MiB took 5 GB of an origin node](236-one-message-of-many-requests.md)
- 237: [A Python publisher deadlocked in a signal's handler](237-publishing-in-a-handler.md)
- 238: [A forked child with a thread hung in `Reader(...)`](238-forked-child-with-a-thread.md)
- 239: [One large Go lookup overloaded idle hosts](239-large-go-lookup.md)
- 240: [A lookup with a layer never left a stalled host](240-layer-on-a-stalled-host.md)
- 241: [Python's partial answer lacked the rows of healthy hosts](241-first-wave-takes-the-timeout.md)
- 242: [A large Go lookup failed if it also named a small layer](242-layer-beside-a-full-call.md)
- 243: [One batch for another model failed the good batches beside it](243-one-refused-batch.md)
- 244: [With hundreds of tables, an unknown one gave `INTERNAL`](244-unknown-table-among-hundreds.md)
- 245: [With subnormals flushed, Python called a finite row NaN](245-flushed-subnormals.md)
- 251: [Relays of regions that are frozen together have hosts serve past the bound](251-regions-frozen-together.md)
- 252: [A host that is paused or restarted does not catch up, though its network has room](252-paused-host-never-catches-up.md)
- 253: [Three relays on a shard flood each other with raw rows](253-three-relays-flood-each-other.md)
- 254: [A paced load runs unpaced when a relay is replaced, and the region refuses](254-paced-load-runs-free-in-a-gap.md)
- 255: [A relay with little CPU to spare falls behind, and stays there](255-relay-short-of-cpu-stays-behind.md)
- 256: [`publish(..., bulk=True)` is not paced, and nor is a salvage](256-bulk-publish-is-not-paced.md)
- 257: [The pacer gives each region the whole of `egress`](257-pacer-gives-each-region-the-egress.md)
- 258: [One model's layer, or its use of the origin's CPU, starves another model](258-one-model-starves-another.md)
- 259: [In a mesh, a model with a short bound stays on a slow link](259-short-bound-stays-on-a-slow-link.md)
- 260: [A busy layer keeps a host's rows past the bound](260-busy-layer-starves-a-host.md)
- 261: [Healthy hosts of a mesh refuse](261-healthy-hosts-of-a-mesh-refuse.md) (fixed in part)
- 262: [With a narrow way back, a region refuses after faults until the writes stop](262-narrow-way-back.md) (what remains is "With a narrow way back, regions can still refuse for minutes")
- 263: [A mesh with large layers refuses after faults until the writes stop](263-mesh-with-large-layers.md) (fixed in part)
- 264: [A mesh refuses while a region changes its relays](264-mesh-refuses-during-a-change-of-relays.md)
- 265: [Short of `feeds.memory`, restarting both relays makes hosts refuse](265-restarts-short-of-feeds-memory.md) (open)
- 266: [Hosts refuse just after a cut of 8 minutes](266-refusals-just-after-a-cut.md) (fixed in part)
- 267: [On busy cores sound nodes are found sick in turn, and some sick ones never are](267-verdicts-of-sickness.md) (fixed in part)
- 268: [Hosts refuse for a freeze that never was](268-freeze-that-never-was.md) (fixed in part)
- 269: [`shared-egress-storm`, `long-cut` and `restart-behind-relay` miss their limits, and `cost` goes stale for 10 s](269-lab-scenarios-miss-their-limits.md) (open)
- 270: [A relay whose disk hangs does not take up a new model](270-hung-disk-and-a-new-model.md)
- 271: [`--share` is ignored under `bound: off`](271-share-with-no-bound.md)
- 272: [`change-relays` once did not finish its change](272-change-of-relays-did-not-finish.md)
- 273: [After flipped bits a node or region stayed mute](273-mute-after-flipped-bits.md) (fixed in part)
- 274: [Hosts are stranded when their relays' addresses change](274-hosts-stranded-by-new-addresses.md) (fixed in part)
- 275: [A plain host's replies to refused callers are charged to no budget](275-replies-to-refused-callers.md)
- 281: [The trainers' Secret held another model's certificate](281-trainers-secret.md)
- 282: [Changing the regions broke the metrics of the origin](282-gauges-of-regions.md)
- 283: [Under the chart, a pod could read its neighbours' keys](283-pods-share-keys.md)
- 284: [Parts of a configuration were misread in silence](284-configuration-misread.md)
- 285: [Hosts that died with their relay vanished from status](285-hosts-vanish-with-their-relay.md)
- 286: [Status said that lookups fail when only reports had stopped](286-silent-shard.md)
- 287: [`FreshetRowsUnserved` missed one model of two](287-unserved-model.md)
- 288: [Status and `explain` gave every model the base model's times](288-times-of-the-base-model.md)
- 289: [A lowered bound raised no `FreshetBoundNear`](289-gauge-of-the-bound.md)
- 290: [`FreshetNodeTrouble` missed causes that its runbook lists](290-gauge-of-trouble.md)
- 291: [No alert began when the origin's pods vanished](291-vanished-targets.md)
- 292: [Renewal passed over certificates made with `--host`](292-renewal-of-single-hosts.md)
- 293: [The chart's rolling update could take a second node down](293-rolling-updates.md)
- 294: [A shard's copies may share a place, and a changed memory limit went unseen](294-placement-and-memory-limit.md)
- 295: [A promotion, a rollback or a slip in the file ended the demo](295-demo-ends.md)
- 301: [A test failed on any machine that had been up for under 15 minutes](301-a-machine-that-has-just-booted.md)
- 302: [Three of the tests that CI skips failed](302-heavy-tests-that-failed.md) (fixed in part)
- 303: [Some tests were deleted, or never run by CI](303-tests-that-ci-did-not-run.md)
- 304: ["Void" discarded failures, and some tests got easier conditions after they failed](304-failures-that-were-discarded.md) (fixed in part)
- 305: [The documents contradicted each other in 19 places](305-documents-that-contradict.md)
- 401: [An origin on old folders accepts `release abort` of the live release](401-abort-in-a-cold-start.md)
- 402: [A release that is created again takes the state of its lost namesake](402-lost-namesake.md)
- 403: [A drop during a checkpoint stopped a relay's log for up to three targets](403-drop-stops-a-relays-log.md)
- 404: [`promote --when-ready` on a restored origin takes a region back](404-when-ready-switches-back.md)
- 405: [`import EXPORT --model ads` gives ads the rows of base](405-import-model-takes-base.md)
- 406: [A restored release joins the wrong model](406-restored-release-joins-another-model.md)
- 407: [An export's release is converted to another format in silence](407-import-converts-a-release.md)
- 408: [One stale file promotes a region that is not ready](408-stale-file-promotes-a-region.md)
- 409: [A guard stops an import halfway](409-guard-stops-an-import.md)
- 410: [After a switch, `get --host` prints the row of base](410-get-host-reads-base.md)
- 411: [In a cold start, a late region's release goes live with no rows](411-lost-release-served-empty.md)
- 412: [One drop stopped each relay's log for up to a minute](412-one-drop-stops-the-logs.md)
- 413: [`import --layout` is refused with `--release`](413-layout-flag-in-a-release.md)
- 414: [Retiring base blocks `export --at`](414-retired-base-blocks-export-at.md)
- 415: [A relay that is cut off pins new readers to the old release](415-cut-off-relay-vouches.md)
- 416: [After a limit on threads, a Python reader never refreshed again](416-reader-after-a-thread-limit.md)
- 417: [A Python submit that raised part way landed over later rows](417-submit-that-raises-part-way.md)
- 418: [The repeat of a publish that had landed was refused as invalid](418-repeat-is-called-unpublished.md)
- 419: [After a limit on threads, a Python publisher never published again](419-publisher-after-a-thread-limit.md)
- 420: [An export leaves out the live release's retired table](420-export-leaves-out-a-retired-table.md)
- 421: [An export from during a load cuts back a release that is loaded and not yet completed](421-export-guts-a-loaded-release.md)
- 422: [A region that is removed and put back serves another's canary](422-region-put-back-serves-a-canary.md)
- 423: [`reopen` holds a live release only to its first completion](423-reopen-forgets-a-second-completion.md)
- 424: [A retired table of the live release blocks `reopen`](424-retired-table-blocks-reopen.md)
- 427: [A Ranker loaded weights into a model that had had its eval()](427-load-in-eval-mode.md)
- 428: [A Ranker served buffers outside its towers untrained](428-buffers-outside-towers.md)
- 429: [Going back by import kept a later trainer's record](429-import-keeps-the-record.md)
- 430: [A running Ranker followed a trainer that had changed its options](430-trainer-restarts-with-other-options.md)
- 431: [A replaced embedding went unseen in a model that is trained through a method](431-replaced-under-a-method.md)
- 432: [A killed save over a copied checkpoint was imported as a mix](432-killed-save-over-a-copy.md)
- 441: [A module around a tower never heard of its loads](441-cache-around-a-tower.md)
- 442: [A refresh undid a stand-in's new reader](442-small-ranker-regressions.md)
- 445: [Shared rows of ranks that were no more stayed in a table of raw ids](445-old-shared-rows.md)
- 446: [A missing last row kept a Ranker on the old release](446-last-row-blocks-a-move.md)
- 447: [A copied Ranker's first call outlasted a short timeout](447-copy-with-a-short-timeout.md)
- 450: [A cache in a buffer outside the towers outlived refreshes](450-cache-in-an-outer-buffer.md)
- 451: [The recorded size of an embedding was wrong both ways](451-recorded-size.md)
- 437: [`drain` went ahead while the relays that it waited for were away](437-drain-passes-relays-that-are-away.md)
- 438: [A damaged log filled a disk of the documented size](438-damaged-log-fills-the-disk.md)
- 448: [A returning node filled its disk with snapshots](448-snapshots-fill-a-returning-node.md)
- 452: [Status called a relay safe to stop that a cold start still needed](452-needed-relay-called-safe-to-stop.md)
- 467: [A waiting delete landed on a row over which the table had grown back](467-waiting-delete-after-regrowth.md)
- 468: [A tower that its model had merged was merged again](468-model-merges-its-tower.md)
- 469: [A flush in eval mode changed the trainer's model](469-flush-changes-the-trainer.md)
- 470: [An evaluation published BatchNorm's reset statistics](470-reset-statistics-published.md)
- 471: [An evaluation published a moving average of rows under max_norm](471-average-published-under-max-norm.md)
- 472: [Two lasting edits were taken for noise](472-two-edits-taken-for-noise.md)
- 473: [A mirror raised when an evaluator let go of the model](473-evaluator-lets-go.md)
- 474: [A train method that needs its mode raised TypeError](474-train-needs-its-mode.md)
- 476: [A flush undid another writer's deletes in a table with a ttl](476-flush-undoes-a-delete.md)
- 477: [A flush that was tried again in atexit still failed the program](477-retried-flush-fails-the-program.md)
- 490: [A Ranker raised for a model with its own loading](490-model-with-its-own-loading.md)
- 491: [A collection with only some of the trainer's tables was refused with no remedy](491-collection-with-fewer-tables.md)
- 496: [An export lost the mode in which its tower was copied](496-export-loses-the-mode.md)
- 453: [A flag's size with a comma was read as ten times as much](453-comma-in-a-flags-size.md)
- 454: [A test of rescues raced with the frontier](454-rescue-test-races-with-the-frontier.md)
- 466: [A test of the demo starved under the race detector](466-demo-test-starves.md)
- 482: [A stall that a trainer survived excused its next](482-survived-stall-widens-the-allowance.md)
- 485: [A relay that had called a new node once counted for ever](485-one-call-counts-for-ever.md)
- 497: [`merge` undoes a publish of the same bytes on a backup](497-merge-misses-a-publish-of-the-same-bytes.md)
- 498: [`merge` adds no row if a trainer deleted any before the override](498-override-hides-which-tombstones-are-left.md)
- 499: [An import stalls after a change of leader, beside a region that nobody has heard](499-import-stalls-beside-an-unheard-region.md)
- 500: [A surviving relay at times fills under half of its link](500-sibling-fills-half-its-link.md)
- 508: [A paced load makes a region refuse that only a neighbour feeds](508-pacer-forgets-a-region-that-a-neighbour-feeds.md)
- 509: [A paced load makes hosts refuse behind a very narrow way back](509-pacer-ignores-the-way-back.md)
- 510: [A dead region held up every bulk batch](510-dead-region-holds-every-bulk-batch.md)
- 511: [A bulk publish outlasted its deadline](511-bulk-publish-outlasts-its-deadline.md)
- 512: [A load is paced by the bound in one node's file](512-pacer-goes-by-its-own-file.md)
- 517: [A rollback runs unpaced to a region whose relays are refilling](517-rollback-floods-a-refilling-region.md)
- 501: [A retired release stopped a rescue at `redelete`](501-retired-release-stops-a-rescue.md)
- 513: [`InModel` answered from the old release beside relays on old disks](513-in-model-presumes-base.md)
- 514: [A rollback makes a shard refuse beside one that has returned past the bound](514-rollback-floods-a-serving-shard.md)
- 537: [A paced rollback made hosts refuse with no fault](537-rollback-piles-up-in-one-group.md)
- 546: [Small imports overfilled a link across changes of leader](546-new-leader-forgets-ended-imports.md)
- 570: [With seven origin nodes, a plain `Publish` stalls for over 3 s at a failover](570-plain-publish-stalls-after-a-failover.md)
- 571: [A Ranker's original model cannot be cast by swapping its parameters](571-original-cannot-be-cast-by-swapping.md)
- 515: [A reader that reached no relay never followed a switch](515-reader-without-relays-misses-a-switch.md)
- 425: [A killed trainer's request landed over an import](425-killed-trainer-lands-over-an-import.md)
- 426: [One rescue of empty terms took 3.2 GB](426-rescue-with-many-terms.md)
- 433: [A Python trainer could spin for ever on a refused batch](433-stored-refusal-passes-for-an-interrupt.md)
- 439: [Writers that kept opening starved a slow trainer](439-openings-starve-a-slow-trainer.md)
- 440: [A signal handler's publish was overwritten by the batch that it interrupted](440-handlers-publish-overwritten.md)
- 455: [A scan ended short after its host restarted with a smaller shard](455-scan-ends-short.md)
- 456: [`Load.Parts` took a batch with an id twice](456-load-with-an-id-twice.md)
- 457: [A withdrawn Python batch's wait raised while it could still land](457-withdrawn-batch-raises-early.md)
- 458: [A host's refusal could outgrow gRPC's trailers](458-refusal-outgrows-trailers.md)
- 459: [A load that begins while a region's relays refill runs unpaced](459-load-that-begins-in-a-gap.md)
- 434: [Going back to between two completions deletes most of the live release](434-going-back-between-two-completions.md)
- 435: [A rollback that falls back to the whole minute reaches into a load](435-whole-minute-before-complete.md)
- 436: [A release goes live with the rows that its rollback has undone](436-switch-before-restored-rows.md)
- 443: [A loading release is rolled back into its import, and goes live in part](443-rollback-while-loading.md)
- 444: [Retiring a first release still blocks `export --at --model`](444-export-at-with-model.md)
- 449: [A cut-off host answers from a part of the live release](449-cut-host-and-a-second-completion.md)
- 460: [`promote` accepts a release whose import was interrupted while it was live](460-interrupted-import-into-a-live-release.md)
- 461: [An import from the same path strikes out an unfinished one](461-same-path-ends-another-import.md)
- 462: [One publish to a resumed backup proves a lost release whole](462-resumed-log-proves-a-lost-release.md)
- 463: [An export from the middle of an import can be completed in a new cluster](463-export-from-the-middle-of-an-import.md)
- 464: [Status did not name a host whose seal had halted the origin](464-host-that-halts-the-origin-is-not-named.md)
- 475: [A signal handler's publish was overwritten by the bulk batch that it interrupted](475-handlers-publish-overwritten-by-a-load.md)
- 483: [Hosts that took other shards after a relay's restart were counted twice](483-resharded-hosts-counted-twice.md)
- 487: [A slow trainer sent its batches twice beside a writer of other rows](487-disjoint-writers-send-twice.md)
- 488: [A warm-up from zero raised `scale_changed`](488-warm-up-raises-scale-changed.md)
- 484: [A publisher whose first bulk batch met an empty cluster is never paced](484-first-bulk-load-never-ends.md)
- 486: [Rolling back one live release makes the region of another refuse](486-rollback-beside-a-trained-release.md)
- 489: [A publisher whose first bulk batch met an empty cluster was never paced](489-one-load-for-all-bulk-batches.md)
- 465: [An export from during a model's first import counts as whole](465-export-during-a-first-import.md)
- 478: [With `bound: off` in any model, a dead host blocks `promote` for ever](478-dead-host-blocks-promote.md)
- 479: [An export of a moment in the middle of an import goes live in part in a new cluster](479-export-of-a-moment-in-an-import.md)
- 480: [One slow clock in a cold start makes every earlier restore point unfit](480-slow-clock-in-a-cold-start.md)
- 481: [In a new cluster, `--doubtful rebase` lets an older salvage overwrite a newer](481-older-salvage-in-a-new-cluster.md)
- 492: [A rollback waits for a region that has returned past the bound](492-rollback-behind-a-returned-region.md)
- 493: [New kinds of entry kept the old Raft protocol](493-new-entries-under-an-old-protocol.md) (ruled out)
- 494: [An export of a moment in the first import counts as whole](494-export-of-a-moment-in-the-first-import.md)
- 495: [A stored salvage entry became malformed](495-stored-salvage-entry.md) (ruled out)
- 502: [A rollback into an overwriting import goes live as a mix](502-rollback-into-an-overwriting-import.md)
- 503: [A region that is put back serves a release that was withdrawn from all regions](503-region-put-back-after-a-promotion.md)
- 504: [A lost second completion that comes back after `reopen` is believed](504-late-second-completion.md)
- 505: [A salvage of relays that a resumed backup fed proves a lost release whole](505-resumed-relay-proves-a-release.md)
- 506: [A region that returns to a resumed backup loses its live release](506-resumed-backup-voids-the-live-release.md)
- 507: [Earlier versions refuse an export whose tower was copied in eval mode](507-exported-mode-hides-the-layout.md)
- 516: [A running import is struck out by another writer's](516-import-struck-out-by-another-writer.md)
- 523: [A paced load makes a region refuse that a silent neighbour feeds](523-pacer-forgets-a-region-behind-a-silent-neighbour.md)
- 524: [A change of relays waits to hand over the bases of a removed region](524-change-waits-for-a-removed-region.md)
- 518: [A running reader falls back to a first release while its region is unlisted](518-reader-in-an-unlisted-region.md)
- 519: [A region that is removed before its switch comes back on the old release](519-removed-region-drops-its-switch.md)
- 520: [`merge` and `rebase` undo the rows that an import found right](520-merge-undoes-an-import.md)
- 521: [A lost rollback of a waiting release is believed after `reopen`](521-lost-rollback-of-a-waiting-release.md)
- 525: [An import that stays on record refuses every later rollback](525-unfinished-filling-refuses-rollbacks.md)
- 526: [A reader that reaches no relay asks only hosts that were last listed as ready](526-reader-asks-only-hosts-listed-as-ready.md)
- 527: [The audit's `planted` failed with five origin nodes](527-planted-beside-nodes-that-stand-by.md)
- 562: [The audit rolled back into a rollback without `--force`](562-audit-rolls-back-into-a-rollback.md)
- 531: [A reader that reaches only a stale relay never follows a switch](531-reader-beside-a-stale-relay.md)
- 522: [A host of another model held a rollback back](522-host-of-another-model-holds-a-rollback.md)
- 543: [The partitions of a lost relay get only half of the link, however late they are](543-late-partitions-get-half-a-link.md) (fixed in part)
- 528: [A rescue erases a mirror's record of its options](528-rescue-erases-a-mirrors-record.md)
- 529: [A rescue leaves a finished import on record](529-rescue-leaves-an-import-open.md)
- 530: [A region that is put back with a switch pending takes the others' release](530-put-back-loses-its-switch.md)
- 532: [A model with no chosen release keeps readers from every other's switches](532-unchosen-model-holds-the-others.md)
- 533: [A region that is put back goes live on another's canary, or before it is ready](533-put-back-on-a-canary.md)
- 534: [A lost rollback of a model's first release is believed after `reopen`](534-lost-rollback-of-a-first-release.md)
- 535: [A rollback or an import after `reopen` hides a lost completion](535-later-rows-hide-a-lost-completion.md)
- 536: [The middle of a rollback counts as a whole release](536-middle-of-a-rollback.md)
- 538: [A switch does not wait for a cut-off host that has missed a rollback](538-cut-off-host-misses-a-rollback.md)
- 539: [A release whose import was lost in part can be completed](539-lost-import-of-a-loading-release.md)
- 540: [A salvage of another restore of the same backup proves a lost release](540-salvage-of-another-restore.md)
- 541: [A release is ready before the rows of its rollback have crossed](541-switch-back-before-a-rollback-has-crossed.md)
- 542: [A region that is put back inherits a release before it has its rows](542-put-back-before-it-is-ready.md)
- 544: [A rescue forgets a rollback that was running](544-rescue-forgets-a-running-rollback.md)
- 545: [`reopen` passes a first release that has lost part of its last filling](545-reopen-passes-a-first-release.md)
- 547: [An interrupted import of a salvage is not recorded](547-killed-import-of-a-salvage.md)
- 548: [An export that spans the refilling of a release counts as whole](548-export-spans-a-refilling.md)
- 549: [Going back to an export that ran beside an import stays unfinished](549-going-back-stays-unfinished.md)
- 550: [A refused `complete --force` ends the record of a killed import](550-refused-complete-ends-a-record.md)
- 551: [`merge` undoes the rows that a resumed mirror found right](551-merge-undoes-a-resumed-mirror.md)
- 552: [The training of a new release counts as its first publish](552-training-counts-as-a-first-publish.md)
- 553: [The import of another file hides that an earlier one was lost](553-next-file-hides-a-lost-import.md)
- 554: [A new cluster takes a first release for whole that was exported in part](554-new-cluster-takes-a-mixed-base.md)
- 555: [A release that `reopen` has taken back can be completed without its rows](555-void-release-is-completed-as-it-is.md)
- 556: [A rescue forgets the running rollback of a release that was live everywhere](556-rescue-forgets-a-live-rollback.md)
- 557: [A region that is put back is left with no live release](557-put-back-with-no-live-release.md)
- 558: [A dead host blocks going back to a release that was once filled as a canary](558-dead-host-blocks-going-back.md)
- 559: [A relay that has just been cut off takes readers back to the old release](559-relay-just-cut-off-takes-readers-back.md)
- 560: [A trainer that normalises its weights is refused as noisy](560-normalising-trainer-is-refused.md)
- 561: [A later rollback hides one that a rescue cut short](561-later-rollback-hides-a-lost-one.md)
- 563: [The record of a live rollback makes good exports count as partial](563-rollback-spoils-good-exports.md)
- 564: [Any import ends the record of a release that was taken back](564-any-import-ends-a-void.md)
- 565: [A Ranker's search of a large vocabulary stops its calls](565-search-stops-a-rankers-calls.md)
- 566: [An import that was held back briefly waits a bound beside an unheard region](566-held-import-waits-a-bound.md)
- 567: [A restart in another time namespace passes for a step of the clocks](567-time-namespace-passes-for-a-step.md)
- 568: [A rescue loses a finished rollback of a release that has since been left](568-rescue-loses-a-finished-rollback.md)
- 569: [A new cluster that imports a partial `base` before it creates a release takes it for whole](569-partial-base-imported-first.md)
- 572: [Noise through every other step is published](572-noise-through-every-other-step.md)
- 573: [A region that is put back waits for a release whose import is running](573-put-back-beside-an-import.md)
- 574: [A trainer that centres a layer is refused as noisy](574-centring-trainer-is-refused.md)
- 575: [A mirror's copies exceed their room by a few hundred weights](575-copies-exceed-their-room.md)
- 600: [Hosts answer from a part of a table's first load](600-hosts-serve-a-first-load.md)
- 610: [An export that is restored into a new cluster answers "not found"](610-restore-serves-an-empty-release.md)
- 611: [The documented routing is wrong for `users@base`](611-routing-of-base.md)
- 612: [An import keeps raw ids that have lost their slots](612-import-keeps-ids-without-slots.md)
- 613: [Two overlapping saves in S3 pass for one](613-overlapping-saves-in-s3.md) (fixed in part)
- 620: [The log writes over a backup that was made with hard links](620-log-writes-over-a-linked-backup.md)
- 630: [A backup passed for current while a suspended relay was away](630-backup-passes-beside-a-suspended-relay.md)
- 640: [A tunnel's headers were in no budget](640-tunnel-headers.md)
- 660: [An empty `egress:` or `max_norm:` removed that budget or guard](660-empty-setting.md)
- 700: [A yielded row was ordered before its writer's earlier batch](700-yielded-row-before-its-writers-earlier-batch.md)
- 701: [Deletes of a shared row starved a far writer](701-deletes-starve-a-far-writer.md)
- 702: [A restore that could not switch left the wrong release live, and succeeded](702-restore-leaves-the-wrong-release-live.md)
- 703: [A write was acknowledged at a version at which its row was not found](703-yielded-row-was-not-found.md)
- 710: [After a resume, the audit passed an old value over a later write](710-audit-excuses-old-values-after-a-resume.md)
- 711: [A merge added rows that a mirror had found rightly absent](711-merge-adds-rows-to-a-mirrors-empty-table.md)
- 712: [A merge in flight could land over a row that an import had just found right](712-merge-in-flight-passes-a-comparison.md)
- 713: [A salvage undid, unasked, a rollback that had changed no row](713-salvage-undoes-a-rollback-of-no-rows.md)
- 720: [Random weights passed for a checkpoint](720-random-weights-pass-for-a-checkpoint.md)
- 721: [Rankers scored a restarted trainer's rows with the old options](721-restart-with-other-options.md)
- 722: [Compiled code hid the reads of replaced weights](722-compiled-code-hides-replaced-weights.md)
- 723: [A rollback kept the options of the model that it had undone](723-rollback-keeps-later-options.md)
- 724: [A ranker serves its own value of a buffer that is not persistent](724-unsaved-buffer-changed-before-attach.md)
- 725: [A renorm in compiled code is taken for an edit](725-compiled-renorm-is-taken-for-an-edit.md) (open)
- 730: [A mirror with `initial=False` gave a receipt to a part of a model](730-mirror-without-rows-gives-a-receipt.md)
- 731: [An attach to another table kept hosts refusing a table that had been imported whole](731-attach-elsewhere-keeps-a-table-refused.md)
- 732: [An export gave a receipt to a table that had never been filled](732-empty-export-gives-a-receipt.md)
- 733: [An import went on writing over a table that a later trainer had made whole](733-import-goes-on-beside-a-later-attach.md)
- 734: [A restore from the middle of a first load succeeded, while hosts refused the table](734-restore-of-a-part-succeeds.md)
- 735: [A salvage of a term's other future can prove a receipt](735-other-future-proves-a-receipt.md)
- 740: [A checkpoint that was short of room hid a loss within one second](740-short-checkpoint-hides-a-loss.md)
- 741: [A relay that one resumed group has fed witnesses for another](741-fed-relay-witnesses-for-another-group.md)
- 742: [A rollback to a time of wrong clocks went to the minute before](742-wrong-clock-falls-back-to-a-minute.md)
- 750: [A node passes `/readyz` while a clock's jump makes it refuse](750-ready-while-a-jump-refuses.md)
- 760: [A trainer with the wrong weights replaced the live model](760-wrong-weights-replace-the-model.md)
- 761: [Noise on rows that no step had trained was published](761-noise-on-untrained-rows.md)
- 765: [An override could begin an era past the last](765-override-past-the-last-era.md)
- 766: [A salvage can prove a receipt by a fork that the log never saw](766-fork-that-the-log-never-saw.md)
- 775: [A table passed for whole beside a slower import under another writer](775-whole-beside-a-slower-import.md)
- 776: [A restore that was killed before its switch left `base` served](776-killed-restore-leaves-base-live.md)
- 777: [A table is whole after the first of several imports in turn](777-first-of-several-imports.md) (open)
- 778: [A killed caller's plain `Publish` without `lifetime_ms` lands over a later row](778-plain-publish-without-a-lifetime.md)
- 785: [A fixed seed passed for a checkpoint after a rollback into its run](785-seed-after-a-rollback-into-its-run.md)
- 787: [An export of a moment, and a salvage, left a table's options out](787-export-of-a-moment-drops-options.md)
- 788: [A rescue served a backup's rows under a lost model's options](788-lost-options-on-a-backups-rows.md)
- 789: [An import went on over the rows of a mirror with `initial=False`](789-import-goes-on-beside-a-lazy-mirror.md)
- 800: [Deleted rows keep their memory on relays and origin nodes](800-deleted-rows-keep-their-memory.md)
- 830: [A link's receive buffer doubled each time that it was released](830-receive-buffer-doubled.md)
- 880: [A relay replayed its log past its memory limit](880-replay-past-the-memory-limit.md)
- 881: [A full host kept a retired release](881-full-copy-hears-of-no-drop.md)
- 882: [A Ranker refuses a mask that a function has cached](882-cached-mask-is-refused.md) (fixed in part)
- 890: [A host that cannot keep up with the blocks lags to the end of its relay's log](890-slow-host-lags-in-the-log.md)
- 910: [Two futures of a relay gave different blocks the same name](910-two-futures-of-a-relay.md)
- 911: [A node did not sync the history of a group that it had left](911-history-of-a-group-that-was-left.md)
- 912: [A host served past the bound after a freeze, though NTP had set the clocks right](912-clocks-set-right-after-a-freeze.md)
- 913: [Python's `NotReadyError` named only one of the partitions that a host refused](913-python-names-one-refused-partition.md)
- 1000: [A retry at capacity reported refused rows as published](1000-refused-rows-reported-as-published.md)
- 1120: [A `Ranker` trusted a tensor that was built from a weight's numbers](1120-weights-numbers-pass-for-a-mask.md) (fixed in part)
- 1001: [A host served past the bound after a freeze, though NTP had set its relays' clocks and the origin's right](1001-relays-clocks-set-right-first.md)
- 1002: [Writers that delete each other's rows never caught up after a change of leader](1002-contended-deletes-never-catch-up.md)
- 1010: [A fill's tail left a change to the backlog, which promised it too soon](1010-tail-leaves-a-change-to-the-backlog.md)
- 1011: [The lab's chaos failed while one of its own releases was live](1011-lab-names-no-release.md)
- 1012: [A rescue brought back the receipt of a dropped table](1012-rescue-brings-back-a-dropped-receipt.md)
- 1020: [A rollback's dry run did not say that the rollback would be refused](1020-dry-run-is-silent-about-force.md)
- 1030: [A `Ranker` served a stale cache of whole numbers](1030-cache-of-whole-numbers.md) (fixed in part)
- 1031: [`attach` refused a checkpoint of the live run, if that run was first published without its name](1031-run-first-published-without-a-name.md) (open)
- 1032: [A `Ranker` took a metric that its model reads back for a cache](1032-metric-taken-for-a-cache.md) (fixed in part)
- 1033: [An evaluation in inference mode stopped a trainer whose large table has `max_norm`](1033-inference-mode-under-max-norm.md)
- 1040: [A returning relay's verification waited for an audit](1040-verification-waits-for-an-audit.md)
- 1041: [A relay that is starved of CPU takes its shard past the bound](1041-starved-relay-holds-its-shard-back.md) (fixed in part)
- 1130: [`release create` accepted a release that would pass `origin.capacity`](1130-release-past-the-capacity.md)
- 1140: [One slow request gave new versions to unchanged rows that nobody shared](1140-slow-request-renews-unchanged-rows.md)
- 900: [One stall failed batches that had half of their time left](900-one-stall-fails-batches.md)
- 1180: [`attach` accepted another run's checkpoint, if the live run was trained by hand or had been copied](1180-hand-trained-run-shares-a-name.md)
- 1181: [A `Ranker` served stale numbers that NumPy had read, or that were kept beside a scale](1181-numbers-that-no-trace-heard.md) (fixed in part)
- 1150: [Every host was compared when an import returned after a verdict](1150-hosts-compare-when-an-import-returns.md)
- 1151: [One late moment moved a robbed relay's import](1151-one-late-moment-moves-an-import.md)
- 1160: [Copies of one append filled a slow follower's connection](1160-probes-fill-the-connection.md)
- 1322: [Status said "All is well." while hosts neared the bound, or trainers got no answer](1322-all-is-well-beside-an-outage.md) (fixed in part)
- 1323: [No critical alert fired when a whole shard or group was down](1323-no-alert-for-a-dead-shard-or-group.md)
- 2041: [Giving up a mirror deleted held rows that status had stopped showing](2041-giving-up-a-mirror-deletes-held-rows.md)
- 1333: [A restarted node was never ready while a layer changed faster than its network took it](1333-never-ready-beside-a-busy-layer.md)
- 1334: [One relay that was cut off made its two healthy siblings refuse](1334-cut-off-relay-takes-every-job.md)
- 1335: [Shards refuse, or stay behind, after a relay's restart, verdict or shortage of CPU](1335-shards-behind-after-a-relays-fault.md) (fixed in part)
- 1700: [The work stayed with a stand-in that could not do it all](1700-work-stays-with-an-overworked-stand-in.md)
- 1701: [A relay on a bad path was not found sick while both relays were robbed](1701-theft-hides-a-bad-path.md)
- 1702: [An import returned while the sibling's rows were piling up](1702-import-returns-while-rows-pile-up.md) (fixed in part)
- 1770: [After an answer had stalled for 30 s, its connection stayed open and mute](1770-connection-stays-open-and-mute.md)
- 1771: [A mended relay stayed sick, because rows piled up at its stand-in's slow card](1771-mended-relay-stays-sick-for-its-stand-in.md) (fixed in part)
- 1772: [A sick stand-in was excused for twice as long as its sibling had been sick](1772-sick-stand-in-is-excused-too-long.md)
- 1810: [An overloaded origin took no dense layer](1810-layer-starves-behind-a-crowd.md)
- 1811: [One model's crowd delays another's trainer for longer than it did](1811-crowd-delays-another-model.md) (open)
- 1161: [A slow stand-in kept seven groups, because too many of its peers were unwell](1161-slow-stand-in-keeps-its-groups.md)
- 1162: [The warning of lost large packets outlasts the fault by a minute](1162-warning-outlasts-lost-packets.md) (open)
- 1170: [A publisher with many open calls gets its refusals slowly](1170-refusals-come-one-at-a-time.md)
- 901: [A few lookups with short deadlines made an idle host seem overloaded](901-hasty-lookups-hold-back-others.md)
- 902: [A writer that shared hot rows with another hardly cleared its backlog](902-overtaken-lane-shrinks-its-window.md)
- 930: [A host's lookups are slow while it replays the log](930-slow-lookups-during-a-replay.md)
- 1201: [A killed trainer's late requests replaced its successor's rows](1201-killed-trainer-lands-over-its-successor.md)
- 1202: [A killed trainer's last step landed over a standby's mirror](1202-killed-trainer-lands-over-a-standbys-mirror.md)
- 1203: [Trainers that shared rows deadlocked a group](1203-trainers-that-share-rows-deadlock.md)
- 1204: [The rest of a large batch landed over a later batch of the same publisher](1204-batch-lands-over-a-later-batch.md)
- 1205: [A killed caller's `Publish` without `lifetime_ms` overwrote a later row](1205-plain-publish-without-a-lifetime.md)
- 1206: [Refusals came seven a second, and good batches waited behind them](1206-good-batches-wait-behind-refusals.md)
- 1207: [A repeat got another version than its original](1207-repeat-gets-another-version.md)
- 1208: [A slow request that created a row was refused every time](1208-slow-request-with-a-new-id.md)
- 1209: [After many refusals, unchanged rows got new versions](1209-refusals-renew-unchanged-rows.md)
- 1215: [The upgrade called empty tables whole, so hosts served part of their first load](1215-upgrade-calls-empty-tables-whole.md)
- 1216: [After an upgrade, `reopen` passed a backup that lacked a table](1216-reopen-passes-a-backup-that-lacks-a-table.md)
- 1217: [A region that returned 33 loads after a restore fell back to the old release](1217-late-region-falls-back.md)
- 1218: [A first import that was once tried during a rollback was served in part](1218-first-load-tried-during-a-rollback.md)
- 1220: [The receipts of a few large releases outgrew a frame](1220-receipts-outgrow-a-frame.md)
- 1221: [A later load made hosts refuse a table that they served](1221-later-load-unserves-a-table.md)
- 1222: [Three ways in which the catalog recorded what was not so](1222-three-ways-to-a-false-record.md)
- 1230: [A backup that was 33 loads old left every table open](1230-old-backup-leaves-tables-open.md)
- 1231: [An import that a rollback shut out left its tables open, and a killed one raised no warning](1231-refused-import-leaves-tables-open.md)
- 1241: [A restart without a checkpoint, or with another run's, replaced the live model](1241-restart-replaces-the-live-model.md)
- 1242: [After a rescue, `attach` refused the live checkpoint and accepted untrained weights](1242-seed-accepted-after-a-rescue.md)
- 1243: [A `Ranker` scored with cached rows past the bound if no tower changed](1243-cached-rows-outlive-the-bound.md)
- 1244: [A frozen layer outside the towers was served untrained](1244-frozen-layer-served-untrained.md)
- 1245: [Changes in place to a tensor in `fixed` were never served](1245-fixed-tensor-changes-not-served.md)
- 1246: [A slow call scored with a tower that had passed the bound](1246-slow-call-ends-past-the-bound.md)
- 1249: [A buffer that differs a little is served, and so is noise that lasts two passes](1249-small-or-lasting-changes.md) (the noise is open)
- 1250: [A restarted mirror brings expired rows back, and a dead rank's rows expire](1250-expired-rows-and-restarts.md) (fixed for a dead mirror, and otherwise open)
- 1252: [A function named `train_step(optimizer, ...)` stopped the mirror](1252-training-function-taken-for-an-optimizer.md)
- 1253: [A large vocabulary in the model stalls a `Ranker`](1253-vocabulary-stalls-the-ranker.md) (fixed in part)
- 1258: [Blocks copy tables that no step has moved](1258-blocks-copy-unmoved-tables.md) (open)
- 1254: [An idle `Ranker` grew without bound](1254-idle-ranker-grows.md)
- 1255: [The live run's own checkpoint was refused](1255-own-checkpoint-refused.md)
- 1301: [`freshet_wait` returned rows that had passed the bound](1301-wait-returns-stale-rows.md)
- 1302: [Towers kept a bound that had been lowered](1302-towers-keep-a-lowered-bound.md)
- 1303: [Linking `libfreshet` let a blocked signal kill the ranker](1303-linking-the-library-harms-the-ranker.md)
- 1304: [Starting Java's profiler crashed a Java ranker, and so did SIGPIPE at its default](1304-a-profiler-crashes-the-ranker.md)
- 1305: [A ranker at its limit on threads aborted](1305-ranker-aborts-at-its-thread-limit.md)
- 1306: [A client that had changed its working folder never saw a renewed certificate](1306-client-misses-a-renewed-certificate.md)
- 1307: [A Python reader took all of its process's descriptors](1307-reader-takes-all-descriptors.md)
- 1308: [A large lookup failed when one of two copies died](1308-large-lookup-fails-beside-a-copy.md)
- 1309: [A reader with little time kept using a stalled host](1309-reader-keeps-a-stalled-host.md)
- 1310: [A publish took 11 s in a rolling restart](1310-slow-publish-in-a-rolling-restart.md) (open)
- 1311: [Cancelling a large lookup took up to a second](1311-cancel-takes-a-second.md) (fixed in part)
- 1321: [A Helm upgrade stopped every plain host](1321-helm-upgrade-stops-hosts.md)
- 1324: [`freshet plan` wrote another cluster than it sized, in too little memory](1324-the-plan-is-not-the-cluster.md)
- 1325: [Kubernetes 1.31, a permanent alert, ZFS's cache, and steal time](1325-four-assumptions-about-the-outside.md)
- 2100: [A generator in a `Ranker`'s model starts over at each refresh](2100-generator-starts-over.md) (fixed in part)
- 2110: [A copy of a `Ranker` refused a buffer that its load hook had filled](2110-a-copy-of-a-ranker-refuses-a-filled-buffer.md)
- 2111: [A `Ranker` refuses a batch in which its model has cast a feature](2111-a-batch-that-the-model-casts-is-refused.md) (open)
- 2170: [A constant that a `Ranker`'s model draws changed at each refresh](2170-a-drawn-constant-changes-at-a-refresh.md) (fixed in part)
- 2171: [A module that two tables share was saved with the name of only one](2171-a-shared-module-has-one-tables-name.md)
- 2172: [A child that was forked to save a checkpoint hung](2172-a-forked-save-hangs.md)
- 2173: [A guard took the bytes of a tower's buffers for weights](2173-a-guard-refuses-a-towers-buffers.md)
- 2174: [`attach` takes some long training for an overwrite](2174-long-training-looks-like-an-overwrite.md) (open)
- 2175: [A buffer that is a conjugate view stopped `load_dense`](2175-a-conjugate-buffer-stops-a-load.md)
- 2101: [A graph of a `Ranker` keeps its old towers](2101-graph-keeps-old-towers.md)
- 2103: [A restore into a new cluster brings back a retired first release, empty](2103-retired-release-returns-empty.md)
- 1326: [The manual contradicted itself in 17 places](1326-the-manual-contradicts-itself.md)
- 2102: [`attach` takes two embeddings under each other's tables](2102-embeddings-under-each-others-tables.md)
- 1420: [A C or Go ranker followed a release that had an extra table](1420-c-ranker-follows-an-extra-table.md)
- 1421: [A restart without a checkpoint replaced the live model, if no trained row was in the sample](1421-trained-rows-outside-the-sample.md)
- 1423: [A persistent buffer of integers outside the towers was served untrained](1423-integer-buffer-outside-a-tower.md)
- 1424: [A tower's float64 tensors were rounded with no refusal](1424-float64-tower-is-rounded.md)
- 1426: [C and Go rankers could not load a tower whose embedding had `norm_type=inf`](1426-infinite-option-in-a-record.md)
- 1211: [Importing an older export emptied a table, without the promised question](1211-old-export-empties-a-table.md)
- 1212: [A tower of 8 MB, or heavy load, stopped a relay's log](1212-log-stops-beside-a-large-tower.md)
- 1213: [After a salvage of two models, one answered "not found" for every row](1213-salvage-of-two-models.md)
- 1214: [A salvage that failed in doubt made half a table whole](1214-salvage-in-doubt-gives-a-receipt.md)
- 1219: [An import stopped halfway when a `latest` link moved](1219-import-stops-when-a-link-moves.md)
- 1222: [A salvage that had forgotten a load's term, or lacked a partition, passed for whole](1222-salvage-with-a-short-history.md)
- 1232: [Restores failed when done as the manual and the errors say](1232-restores-fail-as-printed.md)
- 1480: [An export of some of a release's tables was promoted as the whole release](1480-export-of-some-tables-is-promoted.md)
- 1219: [An import stopped halfway at `origin.capacity`, even if its result fitted](1219-import-stops-at-the-capacity.md)
- 1223: [A merge undid an import or a rollback that had noted no comparison](1223-merge-undoes-an-unnoted-rollback.md) (fixed in part)
- 1223: [A loss went unseen once a relay's tags had been pushed out](1223-pushed-out-tags-hide-a-loss.md) (fixed in part)
- 1224: [A rollback over one huge delete held all its rows in memory](1224-history-in-parts.md)
- 1225: [One dead relay holds up a cold start, and so stops every region](1225-one-dead-relay-holds-up-a-cold-start.md) (open)
- 1226: [`promote --when-ready` during a cut failed the lookups that name no release](1226-when-ready-skips-its-check.md)
- 1227: [Dropped tables cost memory for ever, so a cluster can create only 40,000](1227-drops-are-kept-for-ever.md) (open)
- 1228: [Rescues refuse a whole salvage, or strand a release](1228-rescues-that-refuse-whole-salvages.md) (open)
- 1229: [`retire` deleted a release that rankers read through a host without relays](1229-retire-behind-a-cut.md)
- 1233: [Restored rows lost their priority, and a returning node its history](1233-rollbacks-priority-and-copies.md) (fixed in part)
- 1247: [Caches outside the model outlive a refresh](1247-caches-outside-the-model.md) (fixed in part)
- 1248: [With PyTorch 2.11, compiled code read replaced weights unseen](1248-old-pytorch-hides-replaced-weights.md)
- 1251: [Threads under autocast got `ValueError` after refreshes](1251-threads-under-autocast.md)
- 1256: [Common libraries made every call traced](1256-libraries-make-every-call-traced.md)
- 1257: [A `Ranker` refused sound models](1257-sound-models-are-refused.md) (fixed in part)
- 1262: [As shipped, with no capabilities, nodes answered other sites](1262-unprivileged-nodes-answer-other-sites.md)
- 1261: [A region that returned or reloaded starved a healthy one](1261-a-catch-up-starves-a-serving-region.md)
- 1263: [A removed region's relays took `egress` over its budget](1263-removed-region-passes-the-egress.md)
- 1264: [After a freeze, hosts served past the bound though a clock showed it](1264-freeze-that-a-clock-showed.md) (fixed in part)
- 1265: [A third relay never got its imports, and the next region refused](1265-a-third-relay-never-gets-its-imports.md)
- 1266: [A region refused beside idle bandwidth](1266-a-region-refuses-beside-idle-bandwidth.md)
- 1860: [Late rows do not borrow an idle share](1860-late-rows-do-not-borrow.md) (open)
- 1980: [A region stays out after a short cut, if the egress only just misses the target](1980-a-region-stays-out-under-a-full-egress.md) (fixed in part)
- 1270: [Some bytes cross a link outside its budget](1270-bytes-outside-the-budget.md) (open)
- 1920: [A region that returns makes the others staler, though each has its own link](1920-a-returning-region-slows-the-others-on-direct-links.md) (open)
- 1269: [A failing name server erased the last answer, and stranded nodes that started](1269-a-failing-name-server-strands-nodes.md) (fixed in part)
- 1281: [Dense layers took hosts and relays far past their memory limit](1281-layers-pass-the-memory-limit.md)
- 1282: [The kernel kills a host that shares its limit with another process](1282-host-under-a-shared-limit.md) (fixed in part)
- 1283: [A relay that ran within its limit cannot load its own folder](1283-relay-cannot-load-its-own-folder.md)
- 1284: [A tombstone takes a whole row's memory](1284-tombstone-takes-a-rows-memory.md)
- 1285: [An origin node had no stop before its memory limit, and could not start on a full disk](1285-origin-node-has-no-stop.md)
- 1286: [A loop of restarts used up the descriptors, and a panic hung behind a stalled log](1286-restart-loop-uses-up-descriptors.md)
- 1287: [Full relays blocked the new shards that would save them](1287-full-relays-block-their-successors.md)
- 1288: [A full origin stopped a table's ttl, and releases could take the live trainer's room](1288-full-origin-stops-the-ttl.md)
- 1289: [With one slow disk and one dead node, no election ended](1289-no-election-on-a-slow-disk.md)
- 1290: [The origin lost its leaders when a thousand trainers started](1290-a-crowd-costs-the-leaders.md) (fixed in part)
- 1291: [The log took the history's room](1291-log-takes-the-historys-room.md)
- 1292: [With uneven groups, ids were refused from 59% of the capacity](1292-uneven-groups-fill-early.md)
- 1293: [Refused ids made auto round on an idle link](1293-refused-ids-count-as-load.md)
- 1401: [New relays never took over from lost ones, on a thin link with a short target](1401-pings-silence-a-new-relay.md)
- 1410: [Any reader could make an origin node hold 450 MB of unread answers](1410-larger-requests-for-every-method.md)
- 1422: [Restarted ranks ended a first load early, and hosts answered "not found" for most of the table](1422-restarted-ranks-end-a-first-load-early.md)
- 1425: [A trainer whose every row was refused left its tables open, and so blocked the way back to the old release](1425-refused-trainer-blocks-the-way-back.md)
- 1427: [A growing embedding starved its later rows, and its first load ended without them](1427-growing-embedding-starves-its-later-rows.md)
- 1428: [`flush` and `close` succeeded although a mirrored table had been dropped](1428-flush-succeeds-after-a-drop.md)
- 1429: [A `Ranker` served a release that had an extra table](1429-ranker-serves-an-extra-table.md) (fixed in part)
- 1430: [Layers in a plain dict or list were served untrained](1430-layers-in-a-plain-dict.md)
- 1431: [Updates by hand to an embedding under `max_norm`, or to a buffer, stayed unpublished with no error](1431-updates-by-hand-stay-unpublished.md)
- 1432: [The live run's own checkpoint was refused, if no trained row was in the sample](1432-own-checkpoint-outside-the-sample.md)
- 1442: [After a restore, a returning region retired the live release](1442-late-region-retires-the-live-release.md)
- 1443: [A forced rollback left an emptied table whole](1443-rollback-leaves-an-empty-table-whole.md)
- 1444: [`reopen` passed a table with `retired: true` that the origin had lost](1444-reopen-passes-a-retired-table.md)
- 1450: [After a restore, a returning region made live a release that nobody had promoted](1450-late-region-promotes-a-namesake.md)
- 1440: [An export that overlapped a release's retirement exited 0 with an empty model](1440-export-across-a-retirement.md)
- 1441: [`export --at` recorded the releases that were live now](1441-export-at-records-todays-release.md)
- 1445: [A salvage ignored its export's word that a table was half loaded](1445-salvage-with-a-half-loaded-export.md)
- 1446: [`override` could not use the backup of a lost group](1446-backup-of-replaced-members.md)
- 1447: [An `export --at` that took longer than `origin.history` failed for good](1447-long-export-outlives-its-history.md)
- 1448: [A salvage read all its folders once for each table](1448-salvage-reads-once-for-each-table.md)
- 1449: [An export listed a retired `base` as empty, and its import emptied another cluster's](1449-export-lists-a-retired-base.md)
- 1452: [An import that was refused for its tower's layout left all its tables open](1452-refused-import-leaves-tables-open.md)
- 1481: [After a restore, the retired and empty first release could be promoted](1481-empty-first-release-is-promoted.md)
- 1510: [A retired release's rollback never ended](1510-rollback-of-a-retired-release.md)
- 1511: [A removed region kept an earlier, longer bound in force](1511-removed-region-keeps-a-bound.md)
- 1530: [A signal's handler that joined a worker thread made that thread's publish time out](1530-handler-that-joins-a-worker.md)
- 1331: [Slow hosts stop both relays' imports, and healthy hosts fall behind](1331-slow-hosts-stall-their-relays.md)
- 1332: [Slow hosts' backlogs make a relay stop for memory](1332-slow-hosts-fill-their-relays-memory.md)
- 1790: [A host whose card has room for twice its blocks never catches up](1790-four-rounds-crowd-each-other-out.md)
- 1910: [A relay that stood by fell behind until it refused, with idle cores](1910-standing-by-relay-falls-behind-on-a-full-network.md)
- 1911: [Groups move in a storm when trainers start at their full rate](1911-groups-move-in-a-storm-at-the-start.md) (open)
- 1791: [A round waits for a ping after every few small tables](1791-round-waits-between-small-tables.md)
- 1830: [A host that lives on rounds is never ready after a clean restart](1830-slow-host-is-never-verified.md)
- 1831: [A host says that the origin has lost publishes, though nothing is lost](1831-false-word-of-lost-publishes.md)
- 1832: [A host that lives on rounds is never audited](1832-slow-host-is-never-audited.md)
- 1940: [A session with only dense layers waited for a place in silence](1940-dense-only-session-waits-in-silence.md)
- 1341: [A stalled group stopped its leader's other groups](1341-stalled-group-stops-its-leaders-other-groups.md)
- 1342: [Two slow followers starved the few groups that needed them](1342-slow-followers-starve-groups.md) (fixed in part)
- 1800: [A node with slow writes never caught up, though no group needed it](1800-slow-writes-never-catch-up.md)
- 1801: [A node with slow writes gives up copies for no gain while a group needs it](1801-slow-writes-cost-copies.md) (open)
- 1343: [A returning follower made its leader read the disk under the node's lock](1343-log-is-read-under-the-lock.md)
- 1344: [A stalled group logged its rows twice](1344-stalled-group-logs-its-rows-twice.md)
- 1345: [`Submit` stayed blocked with nothing waiting](1345-submit-stays-blocked-with-nothing-waiting.md)
- 1346: [The origin takes far less than a thousand trainers offer](1346-overload-makes-a-row-dearer.md) (fixed in part)
- 1347: [Rows waited out a beat on a quiet relay](1347-rows-wait-out-a-beat-on-a-quiet-relay.md)
- 1680: [A leader was called sick for its followers' stall](1680-leader-is-blamed-for-its-followers.md) (fixed in part)
- 1681: [A lane's window grew on a round trip that flattered its path](1681-a-window-grew-on-a-flattering-round-trip.md)
- 1740: [A new host in a mesh waited for another model's backlog](1740-new-host-waits-for-another-model.md)
- 1741: [After a pause, a host refused the callers whose lookups had waited for it](1741-a-paused-host-doubts-its-callers.md) (fixed in part)
- 1742: [Rankers that were restored from one snapshot looked like a freeze](1742-copies-of-a-snapshot-share-a-name.md)
- 1531: [Under overload, tickets lapsed before they were used](1531-tickets-lapse-under-overload.md) (fixed in part)
- 1532: [A plain `Publish` could take a copy for each group](1532-plain-publish-takes-a-copy-for-each-group.md)
- 1540: [A busy layer's log took 175 times its size of a relay's disk](1540-a-busy-layer-fills-a-relays-disk.md)
- 1541: [Small layers kept a large one out of memory until its relay refused](1541-small-layers-starve-a-large-one.md)
- 1542: [A disk that hangs keeps replaced layers in a relay's memory](1542-a-hung-disk-keeps-replaced-layers.md)
- 1543: [Layers that were under way stopped every partition that grew](1543-layers-under-way-stop-growing-rows.md) (fixed in part)
- 1560: [The restore of a salvage told the operator to promote a canary everywhere](1560-salvage-of-a-canary-promotes-it-everywhere.md)
- 1561: [`export --at` succeeded without the release that was live at that time](1561-export-from-before-a-retired-release-is-empty.md)
- 1562: [After a relay's restart, a host that had stopped cleanly held up a retirement](1562-stopped-host-holds-up-a-retirement.md)
- 1563: [`promote` blamed lookups of the last ten seconds that nobody had made](1563-promote-blames-lookups-that-nobody-makes.md)
- 1564: [A trainer's new ids were refused while status said that all was well](1564-held-room-refuses-ids-under-all-is-well.md)
- 1565: [For five seconds after its relays restarted, a host's rankers held up no retirement](1565-retire-misses-hosts-after-relays-restart.md)
- 1580: [A merge into a fixed weight was thrown away](1580-merge-into-a-fixed-weight-thrown-away.md)
- 1581: [One host that was behind made Go and C rankers refuse](1581-lagging-host-ends-the-towers.md)
- 1582: [An update of a fixed buffer was undone after `to()`](1582-update-of-a-cast-buffer-undone.md)
- 1583: [A child that was forked during `libfreshet`'s first call hung](1583-fork-during-the-first-call.md)
- 1584: [A program's signal handler overran Go's stack for signals](1584-handlers-overrun-gos-signal-stack.md)
- 1585: [A bad pointer killed a program that had blocked all signals](1585-blocked-faults-kill-the-program.md)
- 1586: [Rankers moved from an imported release to one with an extra table](1586-extra-table-after-an-import.md) (fixed in part)
- 1570: [A load that ended during a rescue proved the loads that the restore had lost](1570-later-load-proves-a-lost-one.md)
- 1571: [The second of two late regions retired the release that the origin had gone on with](1571-second-late-region-retires-a-release.md)
- 1572: [One rank made up for another that had left its rows out](1572-one-rank-makes-up-for-another.md)
- 1573: [A forced rollback into a first load left a part of the table whole](1573-rollback-into-a-first-load.md)
- 1574: [A fork from before the upgrade passed for an ancestor](1574-fork-from-before-the-upgrade.md) (fixed in part)
- 1590: [A restart without a checkpoint reset a tower that learns in buffers](1590-restart-resets-a-towers-buffers.md)
- 1591: [A restart with an empty vocabulary deleted the live model](1591-empty-vocabulary-deletes-the-model.md)
- 1592: [A file of untrained weights replaced the live model](1592-file-of-first-weights-replaces-the-model.md)
- 1593: [A sharded job that was replaced made its checkpoints its successor's](1593-replaced-job-vouches-for-itself.md)
- 1594: [Under `max_norm` an evaluation stopped the mirror, and solved rows stayed unpublished](1594-watchdog-and-max-norm.md)
- 1595: [A checkpoint that was saved before a mirror's first step was refused](1595-checkpoint-before-the-first-step.md)
- 1600: [One model's large layers kept another's tiny one out until it was refused](1600-a-slow-model-holds-up-a-fast-ones-layer.md)
- 1601: [The audit took two put-backs for rows that a rescue had lost](1601-the-audit-took-a-put-back-for-a-loss.md)
- 1602: [A slow model's layer takes the room that a fast model's needs](1602-a-slow-transfer-takes-a-fast-models-room.md)
- 1610: [A load lands over a later batch whose answer was lost](1610-load-lands-over-a-batch-in-doubt.md)
- 1620: [A ranker never left an imported release that had been retired](1620-ranker-never-leaves-a-retired-import.md)
- 1621: [A load in eval mode spoiled a fixed weight](1621-load-in-eval-spoils-a-fixed-weight.md)
- 1622: [More updates of a cast buffer were undone](1622-more-updates-of-a-cast-buffer-undone.md)
- 1623: [A second host's longer validity hid newer towers](1623-second-host-hides-newer-towers.md)
- 1640: [A tower with running statistics was refused at its restart](1640-running-statistics-refuse-a-restart.md)
- 1641: [A module with a `ShardedTensor` could not be saved](1641-sharded-tensor-cannot-be-saved.md)
- 1642: [A frozen tower with running statistics is refused at its restart](1642-frozen-tower-with-statistics-is-refused.md) (open)
- 1650: [Trained parameters proved buffers that their load had not filled](1650-parameters-prove-buffers-that-were-not-loaded.md)
- 1651: [A tower's statistics spoil the proof of a table that was frozen at the save](1651-statistics-spoil-a-frozen-tables-proof.md)
- 1710: [Rows in a global variable passed for a mask](1710-rows-pass-for-a-mask.md)
- 1711: [Making a `Ranker` took half a minute if its model named `TensorDict`](1711-making-a-ranker-takes-a-minute.md)
- 1712: [A global mask that followed a lookup had every call traced](1712-mask-after-a-lookup-traces-every-call.md)
- 1780: [A cache in another file of an installed package was served stale](1780-caches-in-installed-packages-are-served.md)
- 1781: [Counters and windows of latencies were refused as caches](1781-metrics-are-refused-as-caches.md)
- 1782: [An empty list of errors, or a lazy client, had every call traced](1782-empty-variables-trace-every-call.md)
- 1720: [A long table of sines from another device is refused](1720-long-table-of-sines-refused.md)
- 1760: [A restart left out rows that had never expired](1760-restart-leaves-out-rows-that-never-expired.md)
- 1761: [A `Ranker` failed if its model cast a fixed module in each call](1761-call-that-casts-a-fixed-module.md)
- 1762: [`load_state_dict` raised inside a compiled step](1762-load-inside-a-compiled-step.md)
- 1763: [A ranker stays behind for a table that is not new](1763-ranker-stays-for-a-table-that-is-not-new.md) (open)
- 1750: [A model that was reset by hand replaces the live one](1750-reset-model-replaces-the-live-one.md) (fixed in part)
- 1820: [The wrapped draws slowed and broke other code](1820-the-wrapped-draws-harm-other-code.md) (fixed in part)
- 1821: [A sound restart was refused for a draw](1821-a-sound-restart-is-refused-for-a-draw.md)
- 1822: [A caller's new name hid a freeze that its connection showed](1822-a-new-name-hides-a-freeze.md)
- 1890: [A rolling restart could be taken for a cold start](1890-cold-start-in-a-rolling-restart.md)
- 1880: [Some writes still take an origin node past its memory limit](1880-full-origin-takes-exempt-writes.md)
- 1955: [One late tick made failovers take 6 seconds](1955-one-late-tick-slows-failovers.md)
- 1956: [A full origin node that lost its disk let the rows outgrow its memory](1956-emptied-node-says-that-it-has-room.md)
- 1957: [An import stops halfway when an origin node's memory fills](1957-import-stops-halfway-for-memory.md)
- 2155: [A load is refused for memory that the origin would give back](2155-a-load-is-refused-for-memory-that-would-come-back.md)
- 2156: [A test took a node that was full for a moment for a full one](2156-a-test-took-a-moment-for-a-full-origin.md)
- 2042: [Deleted rows that come back take their memory twice](2042-revived-rows-take-their-memory-twice.md)
- 2043: [A host that was down while deleted rows came back is killed at every start](2043-a-host-that-was-down-dies-at-each-start.md)
- 2080: [An origin node joins groups that it has no memory for](2080-a-node-joins-groups-that-do-not-fit.md) (open)
- 1840: [A restart with an empty vocabulary still replaced or deleted the live rows](1840-empty-vocabulary-takes-the-rows-beyond-it.md)
- 1841: [A restart reset a BatchNorm's running statistics](1841-restart-resets-running-statistics.md) (fixed in part)
- 1842: [A cache that was filled before a Ranker's first call was served for good](1842-cache-filled-before-the-first-call.md)
- 1843: [Three sound restarts from a checkpoint were refused](1843-named-checkpoints-are-refused.md) (fixed in part)
- 1844: [While a load was held back, its publisher kept every id that training published](1844-held-load-keeps-every-id.md)
- 1845: [A Ranker served quantized layers untrained](1845-quantized-layers-served-untrained.md)
- 1846: [Seven more caches outside the model were served stale](1846-more-caches-outside-the-model.md) (fixed in part)
- 1900: [A Ranker's first call could raise `SystemError` in another thread](1900-first-call-breaks-a-tuple.md)
- 1901: [Threads compiled one graph many times, or deadlocked](1901-threads-compile-one-graph-many-times.md) (fixed in part)
- 1902: [A cache in `self` that another thread replaced was taken for a stale one](1902-cache-in-self-taken-for-stale.md)
- 1925: [A relay on an adopted copy took over the live cluster's hosts](1925-an-adopted-copy-takes-over-live-hosts.md)
- 1926: [A deleted name joined the live cluster to a restore drill](1926-a-deleted-name-joins-a-drill.md)
- 1930: [One `set-aside-N` folder could mix two losses](1930-a-folder-mixes-two-losses.md) (fixed in part)
- 1935: [One loss could fill all eight `set-aside-N` folders](1935-one-loss-fills-all-eight-folders.md) (fixed in part)
- 1950: [`libfreshet` raised the limit on descriptors, and so aborted a server that uses `select`](1950-library-raises-the-limit-on-descriptors.md)
- 1970: [A checkpoint whose layer was taken back removed the relay's log](1970-taken-back-checkpoint-removes-the-log.md)
- 1971: [A full node freed nothing while it was being sent deletes](1971-deletes-hold-up-their-own-compaction.md)
- 1960: [A Ranker refused a buffer that its own load hook had filled](1960-buffer-that-a-load-fills-is-refused.md)
- 1961: [An ordinary table of sines from another device is refused](1961-wide-table-of-sines-refused.md) (fixed in part)
- 1962: [Loading a tower's own statistics let it reset the live ones](1962-own-state-dict-counts-as-a-load.md)
- 1995: [A pause of its peer made the origin forget a dead mirror](1995-a-peers-pause-forgets-a-dead-mirror.md)
- 1996: [A mirror that closes just before an election stops its table's clock](1996-a-close-is-lost-with-its-leader.md)
- 1997: [A trainer that flushes and ends, with no close of its mirror, stops its table's clock](1997-a-trainer-that-ends-well-stops-the-clock.md) (fixed in part)
- 2020: [A new tensor in a named checkpoint replaced the live rows](2020-a-new-tensor-in-a-named-checkpoint.md) (fixed in part)
- 2021: [A copy of new statistics counted as a load](2021-a-copy-of-new-statistics-counts-as-a-load.md)
- 2022: [A load into the meta device named weights that it had not filled](2022-a-load-into-meta-names-empty-weights.md)
- 2023: [A dead mirror's rows expired while a plain publisher went on](2023-a-dead-mirror-expires-beside-a-plain-publisher.md)
- 2024: [A checkpoint that was copied into a larger table was refused](2024-a-grown-vocabulary-is-refused.md)
- 2027: [A dead mirror stopped no clock while trainers could not reach the leader of group 0](2027-a-detour-hides-a-dead-mirror.md)
- 2190: [A job that hung and was restarted smaller stopped its table's clock](2190-a-hung-job-stops-the-clock.md) (fixed in part)
- 2191: [Another job's mirror is taken for a lone dead mirror's successor](2191-another-job-succeeds-a-dead-mirror.md) (open)
- 2000, 2001: [A full region held back the expiry or rollback that would have freed it](2000-a-full-region-holds-back-its-own-deletes.md)
- 2040: [A restarted origin node changed a file of its hard-linked backup](2040-a-node-changes-its-backup.md)
- 2130: [A load pushed a serving model past its bound, because another model had filled the relays](2130-a-full-model-hides-a-slow-link.md)
- 2210, 2211: [A Ranker's first calls on two threads could crash the process](2210-first-traced-calls-crash.md) (fixed in part)
- [A stolen relay can hold a linked region with a trickle](a-trickle-from-a-stolen-relay.md) (open)
- [A newer disk that returned after a restore needed a second override, which then cost rows](accepted-loss-begins-no-era.md)
- [An audit that kept beginning](an-audit-that-kept-beginning.md)
- [A relay that offered partitions and fed nothing took a linked region past its bound](an-offer-and-no-rows.md)
- [A node wrote to a folder of another cluster](another-clusters-folder-written.md)
- [After one lost answer, each request got the next one's version](answers-matched-by-order.md)
- [A parametrized embedding was published with autocast's rounding](autocast-rounds-a-weight.md)
- [A backup from before the upgrade was not seen to be a copy](backup-from-before-the-mark.md)
- [A backup that was written over the origin's folders passed for the originals](backup-over-a-live-folder.md)
- [A history that began from a backup undid a disk's last publish](backup-taken-for-an-election.md)
- [A tower was published between the steps of its two optimizers](between-two-optimizers.md)
- [New relays waited for good if the bound had ever been off](bound-once-off.md)
- [A host that started while its relays were silent kept callers of another site](caller-admitted-at-a-start.md)
- [A caller that nothing places is served, outside the budget](caller-that-nothing-places.md)
- [A refused caller that kept trying put a link over its budget](callers-in-no-budget.md)
- [A catalog overwrote one that its author had not seen](catalog-overwritten-unseen.md)
- [An override destroyed the checkpoint of a member whose log was damaged](checkpoint-of-a-damaged-log.md)
- [`load_dense` refused a tower that was trained with `checkpoint_wrapper`](checkpointed-activations.md)
- [Two ways in which clients lost track of nodes](clients-lose-track-of-nodes.md)
- [`close` from `atexit`, or after an error, published a half-loaded tower](close-after-an-error-in-an-edit.md)
- [`close` in a signal's handler published half an update](close-in-a-handler.md)
- [A mirror misjudged whether coarse weights were its module's](coarse-weights-at-attach.md)
- [Rows with chosen ids were one long step for digests](crowded-range-is-one-step.md)
- [A Ctrl-C that was caught could freeze a process's Python clients](ctrl-c-freezes-clients.md)
- [One Ctrl-C could hang a Python client's `close`](ctrl-c-hangs-close.md)
- [Ctrl-C inside an exception group left the last changes unpublished](ctrl-c-in-a-group.md)
- [On busy cores, a cut that let up now and then never brought a verdict](cut-with-gaps-never-judged.md)
- [One listed name that did not resolve let callers of every site in](dead-name-switches-off-refusals.md)
- [A delete that a lost origin knew of only from an import was undone](delete-known-only-from-an-import.md)
- [A salvage could add a row that another lost history had deleted later](delete-of-another-lost-history.md)
- [A delete that only an export knew of was not made again](delete-that-only-an-export-knows.md)
- [Some deletes that only an export knew of were not made again](deletes-that-an-export-still-misses.md)
- [A Go publisher that was denied spun, and told nobody](denied-publisher-spins.md)
- [An override dropped a host's table before the host had set it aside](drop-before-setting-aside.md)
- [Dropping a table after an override put the lost rows of every other table in doubt](drop-puts-other-tables-in-doubt.md)
- [After a loss of power, nothing was published while each region lacked a relay](each-region-lacks-a-relay.md)
- [An earlier release took an origin's folder, and skipped its override](earlier-release-skips-an-override.md)
- [A `close` that succeeded left an old tower, if an optimizer had sat the last update out](edit-after-a-skipped-step.md)
- [A node with no member could vouch for a backup](empty-node-vouches-for-a-backup.md)
- [One publish to a rounded table kept an import from bringing back any row](every-rescued-row-in-doubt.md)
- [A lookup dropped a healthy host's rows while it waited for a paused one](expired-rows-not-asked-again.md)
- [A salvage that had merged an export overwrote newer rows](export-in-a-salvage-overwrites.md)
- [An export of a restored origin made a salvage drop the regions' last copies](export-of-a-restored-origin.md)
- [A distributed checkpoint that failed to load had half a tower published](failed-distributed-checkpoint.md)
- [After a TorchRec step had failed, half an update of the tower was published](failed-torchrec-step.md)
- [False listings crowded a region's hosts out of its readers' tries](false-listings.md)
- [A fenced trainer's last delete kept an older salvage's rows out, unasked](fenced-delete-outranks-a-salvage.md)
- [A fenced trainer's last publish came back after a loss of power](fenced-tail-after-a-loss-of-power.md)
- [A fenced trainer's publish came back by an override, or by a salvage](fenced-tail-after-an-override.md)
- [A fenced trainer's last publish came back with an old leader's folder](fenced-tail-comes-back.md)
- [The steps after a restore skipped the only copies, and then deleted them](first-rows-in-no-file.md)
- [A refused client's first try is in no budget](first-try-of-a-refused-client.md) (what remains is outside the fault model)
- [One flipped bit in a host's bound let it serve past the bound](flipped-bound.md)
- [One flipped bit in a relay's highest mark stopped its region for good](flipped-claim.md)
- [A ping that flipped on its way made a mark look newer](flipped-ping.md)
- [A position that flipped on its way was believed](flipped-position.md)
- [One flipped bit in a leader's terms stopped a region for good](flipped-term-in-a-leader.md)
- [A relay saved a term that had flipped since its last tick](flipped-term-saved.md)
- [A bit that flipped in an acknowledgement, or in an import's memory, was not noticed](flips-in-a-client.md)
- [One flipped bit had a member skip acknowledged publishes](flips-in-writers.md)
- [A bit that flipped in an answer reached the ranker](flips-that-nothing-checks.md)
- [A new cluster forgot that a salvage's last delete was another cluster's](foreign-delete-forgotten.md)
- [An older copy brought back rows whose tombstones a newer one had dropped](forgotten-delete-between-salvages.md)
- [A new cluster kept rows that a newer region had deleted and forgotten](forgotten-delete-in-a-new-cluster.md)
- [A new cluster keeps deleted rows if the copy that loaded it is not salvaged again](forgotten-delete-without-the-first-copy.md)
- [A host that is frozen with its clock serves rows that are past the bound](frozen-clock.md)
- [A full mesh can pass the bound while a region changes its relays](full-mesh-changes-relays.md)
- [Hosts refuse just after a cut of 8 minutes](refusals-after-a-cut-of-8-minutes.md)
- [A module that `fully_shard` had gathered passed for a whole one](gathered-by-fsdp.md)
- [A second override went back to a history that the first had given up, if that had a leader](given-up-history-has-a-leader.md)
- [A guessed folder stayed though the group had its log, and importing it overwrote newer rows](guessed-folder-outlived-an-override.md)
- [An edit of a tower by hand, outside any step, was published half done](half-a-hand-edit.md)
- [An embedding's row that is edited by hand can be published half done](half-a-row-by-hand.md)
- [A tower could still be published between its two optimizers](half-an-update-still.md)
- [`flush` and `close` said that a signal had come when none had](handler-called-in-the-ordinary-way.md)
- [A signal's handler that flushed inside a move to shared memory hung for good](handler-inside-a-move.md)
- [`attach` could raise `SystemError` in another thread of the trainer](heap-search-breaks-tuples.md)
- [A sender's message could excuse the silence of another session](held-message-of-another-session.md)
- [A host's hint could move a Python reader to another cluster](hint-chooses-the-cluster.md)
- [A plain host that crashes before it has saved loses the last copy](host-crashes-before-its-save.md) (open)
- [A host that was moved to another region took its clients backward](host-moved-to-another-region.md)
- [A host stayed for long with relays that had been replaced](host-stays-with-replaced-relays.md)
- [A plain host served callers of another site, outside the budget](hosts-refuse-no-other-site.md)
- [A mirror's flush succeeded after an override had lost its rows](idle-mirror-misses-a-fence.md)
- [Idle watchers kept an origin node busy, and status could leave them out](idle-watchers.md)
- [An import before the override put all of a late region's newer rows in doubt](import-before-the-override.md)
- [An import kept to `--rate` only with the rows that it counted as changed](import-outruns-its-rate.md)
- [An import left a buffer named `ids` or `versions` out of a module's layout](import-skips-a-buffer.md)
- [The steps for a shard that had lost both relays could wait for ever](kept-address-that-nobody-can-dial.md)
- [A lone relay whose lease lapsed stayed at a sixth of the link](lapsed-lease-never-returns.md)
- [No dense layer over 1 MiB could be rescued](large-layer-cannot-be-rescued.md)
- [The folders of an origin of four or more nodes counted as copies for ever](larger-origin-is-a-copy.md)
- [A trainer could end with no error, though its tower's last changes were left out](last-changes-left-out.md)
- [A late lookup makes the next one look like a jump of the caller's clock](late-lookup-looks-like-a-jump.md)
- [A reader dropped healthy rows when other partitions expired in turn](partitions-that-expire-in-turn.md)
- [A paused sender's kernel resends after its share has moved](late-resends.md)
- [A late salvage can undo what was published after an override, or leave lost rows out](late-salvage.md)
- [A ranker loaded the weights of a new layout under the digest of the old](layout-apart-from-weights.md)
- [`load_dense` took weights of another layout while a table changed size](layout-during-a-resize.md)
- [A new layout vouched for the weights that an earlier release had imported](layout-over-unknown-weights.md)
- [A folder in use was taken for a copy, after a step of the clock or a kill in an upgrade](live-folder-taken-for-a-copy.md)
- [An override lost the rows that only a damaged member's log had](log-of-a-damaged-member.md)
- [A long chain of errors left a mirror running](long-chain-of-errors.md)
- [A long comparison was taken for a sick relay, and never ended](long-comparison-taken-for-sickness.md)
- [A mirror could crash its trainer on Python 3.11](look-at-other-threads-crashes.md)
- [A Python lookup failed though the reader had since heard of a host that could answer](lookup-keeps-old-routes.md)
- [In a mesh, a relay with a lossy card got its work back too soon](lossy-relay-passes-its-probe.md)
- [A delete that a restored origin had lost was not made again](lost-delete-is-not-made-again.md)
- [A drop that the origin had lost was undone in silence](lost-drop-passed-over.md)
- [One malformed frame switched off the count of a connection's memory](malformed-headers.md)
- [`mark` raised on each TorchRec rank that had no part of the table](mark-on-another-rank.md)
- [A restored origin acknowledged publishes although relays were ahead of it, if they had no seal for that](marks-without-seals.md)
- [A model with `max_norm` was served rows that were not renormalised](max-norm.md)
- [A member that returned after an override undid a rollback](merge-undoes-a-rollback.md)
- [A salvage that had lost a file left deleted rows in a new cluster](missing-list-of-outlived-rows.md)
- [A relay that was down through a change says that it keeps lost rows, though none is lost](needless-set-aside.md)
- [An error that was raised out of its group left a mirror running](error-out-of-its-group.md)
- [`sys.exit` in `on_published` ended a mirror in silence](exit-in-on-published.md)
- [Retiring a table that no longer changed ended its mirror](flush-names-a-retired-table.md)
- [A mirror could fail if its tower gained a module without weights](module-added-during-a-look.md)
- [A mirror could crash a trainer that moved its model to shared memory](moved-to-shared-memory.md)
- [A module that was tied to a gathered one passed for a whole one](tied-to-a-gathered-module.md)
- [A mirror published uninitialised memory for an embedding that FSDP had summoned](embedding-summoned-by-fsdp.md)
- [A new host stopped answering its liveness probe](new-host-blocks-its-prober.md)
- [A new host answered callers of any site until a relay had spoken](new-host-places-no-caller.md)
- [Replacing the authority took hosts down, if the old certificates had been renewed meanwhile](new-signature-ignored.md)
- [Publishers called a recorded table unknown, while one origin node was cut off](new-table-called-unknown.md)
- [A folder that was newer only by its last write lost that write](newer-by-one-publish.md)
- [Once a table had been dropped, relays took no rows from a host](no-refill-after-a-drop.md)
- [A paused member took an old answer for new, and vouched for a backup](old-answer-after-a-pause.md)
- [A moved relay's old process took hosts away from the new one](old-process-takes-hosts-away.md)
- [An earlier release's ranker checked no layout once a tower had changed size](old-ranker-after-a-resize.md)
- [An older salvage brought back a row that a returning disk had deleted](older-salvage-revives-a-row.md)
- [An older tombstone hid a delete that only an export knew of](older-tombstone-hides-a-delete.md)
- [An older tombstone hid a delete that a lost origin knew of only from an import](older-tombstone-hides-an-imported-delete.md)
- [The loss of one whole group stranded the other groups' newest rows](one-group-lost.md)
- [One member could vouch for two that were restored from a backup](one-member-vouches-for-two.md)
- [A restored origin acknowledges publishes while the only region that knows better is out of reach](only-witness-out-of-reach.md)
- [Two optimizers that train copies of the weights let half an update out](optimizers-that-train-copies.md)
- [The rows of a damaged member's log could be removed beside two restored members](orphan-with-unnamed-terms.md)
- [An overdue layer took every turn of its connection, and a region refused for good](overdue-layer-takes-every-turn.md)
- [An override stopped a quiet group before a busy one had heard the node that returned](override-before-a-group-has-heard.md)
- [A wrong clock has an override give up the history that is in use](override-by-a-wrong-clock.md)
- [A host says that the origin has lost publishes, just after the override that settled it](override-unannounced.md)
- [A feed begins again and again while its sender has not heard of a drop](sender-behind-a-drop.md)
- [With a narrow way back, regions can still refuse for minutes](narrow-way-back-again.md) (open)
- [An override took a working group back to a backup on which nothing had been written](override-goes-back-to-an-unused-backup.md)
- [A merge dropped a later write, because an override had raised the other history's versions](override-outranks-a-later-write.md)
- [An override took one group back to a backup that another had left](override-splits-the-groups.md)
- [Packets that a sender's own machine dropped stayed in flight for good](own-drops-stay-in-flight.md)
- [A partial salvage could leave a tower without its seal](partial-salvage-leaves-a-tower-unsealed.md)
- [A relay gave up a partition of which it had the last copy](partition-given-up-before-set-aside.md)
- [A paused node delivered the rows of a mirror that had been left](paused-node-delivers-withdrawn-rows.md)
- [`load_dense` took an earlier release's import for another layout](plain-weights-under-a-layout.md)
- [A reader forgot a region's only hosts in the middle of an upgrade](reader-forgets-hosts-in-an-upgrade.md)
- [A new reader finds no host in the middle of an upgrade](new-reader-in-an-upgrade.md)
- [A running reader never learned of new relays if all the old ones were gone](reader-never-finds-new-relays.md)
- [A reader went on failing for minutes after a long cut had ended](reader-slow-after-a-cut.md)
- [A reader stayed with old relays that were cut off and still answered](reader-stays-with-cut-off-relays.md)
- [A relay that was cut off kept its work while its sibling restarted](ready-relay-keeps-its-work.md)
- [`redelete` said nothing of rows that a copy with no position lacked](redelete-silent-without-a-position.md)
- [`redelete` deleted rows that the origin had added after the fork](redelete-takes-added-rows.md)
- [A refill could bring back a deleted row](refill-revives-a-row.md)
- [A call that ran out of time could lose the reason why it had been refused](refusal-lost-at-a-deadline.md)
- [A refused caller on a node's machine put a link over its budget](refused-caller-on-a-nodes-machine.md)
- [Overrides that were refused used up the folders for setting rows aside](refused-overrides-use-up-folders.md)
- [A Reader that was refused redialled for ever, over the budget](refused-reader-redials.md)
- [On a thin way back, a relay never got through its checks after an override](relay-stuck-after-an-override.md)
- [While a region catches up, its relays are found sick in turn](relays-blamed-in-turn.md)
- [A certificate that was being copied aborted a Python client](renewal-aborts-python.md)
- [A rescued row came back over a later publish that had left the row unchanged](rescue-over-unchanged-row.md)
- [A row that a restored origin had rescued overwrote a newer one, with nothing in doubt](rescued-row-passes-for-a-later-write.md)
- [After TorchRec's `reshard`, steps succeeded while no table was published](reshard-stops-publishing.md)
- [A mirror can crash a trainer that calls `resize_` on a weight outside a step](resized-during-a-read.md)
- [After a second return to old disks, `--doubtful take` put a backup's values over newer ones](restamped-rows-in-doubt.md)
- [A backup that was started beside the live cluster joined it](restore-drill-joins-the-live-cluster.md)
- [A drill's relay or host on a copy of a live folder joins the live cluster](drill-on-a-regions-folders.md)
- [Hosts go backward if the origin is restored and every copy that knew better is gone](restore-that-nobody-knows-of.md)
- [A restored origin acknowledged publishes before its relays had connected](restored-origin-waited-by-the-clock.md)
- [A retired table stopped the import of a whole salvage](retired-table-stops-a-salvage.md)
- [A member mixed two futures of one term](two-futures-of-one-term.md)
- [A flipped bit in a sum kept a member out until an override](flipped-sum.md)
- [After a stall, a deposed leader's last publishes kept acknowledged rows from being merged](renamed-tail.md)
- [A new leader's unacknowledged publishes keep acknowledged rows from being merged](new-leaders-tail.md)
- [No override helped a lone voter that had heard of a lost era](lone-voter-in-an-earlier-era.md)
- [The old process of a relay that had moved took a full link over its budget](moved-relays-floor.md)
- [No room is left for a moved relay's old process that is refused in its greeting](old-process-refused-in-its-greeting.md)
- [A loss goes unseen if the origin's running machines are rolled back](rolled-back-while-running.md) (outside the fault model)
- [A rolling restart of the origin left no member that could feed a region](rolling-restart-withholds-every-member.md)
- [A lookup that waited until its deadline lost a healthy host's rows](rows-expire-at-the-deadline.md)
- [A relay's rows could be newer than its saved catalog](rows-saved-before-their-catalog.md)
- [Status said that a host held lost publishes before the host had saved them](said-to-hold-before-it-saved.md)
- [A salvage that followed an export into a new cluster was passed over in silence](salvage-after-an-export.md)
- [A salvage that an earlier release had written was imported as the whole model](salvage-of-an-earlier-release.md)
- [A salvage with several dense layers could not be imported](salvage-of-dense-layers.md)
- [A region's older rows overwrote an export's in a new cluster](salvage-over-a-newer-export.md)
- [A salvage vouched for rows of a log that it had failed to read](salvage-vouches-for-an-unread-log.md)
- [Status waited for good for a node that had no seat](seatless-node-waited-for.md)
- [A second override went back to the history that the first had given up](second-override-reverses-the-first.md)
- [A second restore of one backup put every differing row in doubt](second-restore-all-in-doubt.md)
- [In a new cluster, a second salvage brought back rows that the first knew to be deleted](second-salvage-into-a-new-cluster.md)
- [A second salvage could not be judged against the first](second-salvage.md)
- [Rows that a mirror sent landed after it was left in a long outage](sent-row-lands-late.md)
- [Hosts go backward if the origin loses what they served just before they crashed](served-before-it-is-noted.md)
- [The steps of a recovery deleted a host's last copies before it had finished setting them aside](set-aside-folder-deleted-too-soon.md)
- [A stolen relay could have a node set its rows aside without end](set-aside-without-end.md)
- [One Ctrl-C in a loop with two optimizers published half an update](signal-in-the-mirrors-hook.md)
- [One signal published half a tower, or dropped a trainer's last steps](signals-while-leaving.md)
- [A host saved only the partitions whose relays had come back](silent-partitions-unsaved.md)
- [A flush left out rows that had moved a little, and a mirror spoiled PyTorch's cache of weights](small-moves-and-cached-weights.md)
- [A small tower that shared a partition with large ones was refused most of the time on a full link](small-tower-behind-large-ones.md)
- [The PyTorch adapters passed over state that no row carries](state-that-no-row-carries.md)
- [One stolen relay could halt the origin, by making its sibling a second witness](stolen-relay-makes-a-witness.md)
- [`functional_call` had hosts serve another model's weights, and `torch.export` stopped the trainer](swapped-tensors.md)
- [A replaced trainer's unanswered publish comes back with a returning disk](tail-that-may-be-acknowledged.md)
- [A `TimeoutError` in `on_published` could keep a block from ever ending](timeout-in-on-published.md)
- [Any caller could have a node hold 600 KiB a connection, uncounted](tls-message-after-the-handshake.md)
- [Each replica of a `DMPCollection` published the same tables](torchrec-replicas.md)
- [One open update kept all later updates by hand from being published](tower-frozen-by-an-open-update.md)
- [One rank's shard of a tower was published for the whole](tower-inside-fsdp.md)
- [A tower was not published while gradients were accumulated, or was copied between two optimizers](tower-never-still.md)
- [In two kinds of loop, only a flush published the tower](tower-waits-for-a-flush.md)
- [A mirror or an import can succeed and leave a tower without a seal](towers-left-without-a-seal.md)
- [Three more surprises in the PyTorch adapters](traces-and-resized-buffers.md)
- [TorchRec's tracker kept every lookup once its mirror was closed](tracker-grows-after-close.md)
- [A lookup spent its four tries on dead or refusing hosts, while another served the rows](tries-spent-on-hosts-that-cannot-answer.md)
- [Two finished edits between two optimizers let half an update out](two-edits-between-two-optimizers.md)
- [Two relays under one name can take a host backward](two-relays-under-one-name.md)
- [A monitor that read no metrics held a megabyte for each connection](unread-metrics.md)
- [A relay deleted a checkpoint that it merely could not read](unreadable-checkpoint.md)
- [A recovery passed over the files that a relay had set aside as unreadable](unreadable-files-not-named.md)
- [A host went backward after one failed read of its marks](unreadable-marks.md)
- [After an unusual first step, a tower was copied between its two optimizers for the whole run](unusual-first-step.md)
- [An upgrade stalled at a member that had been filled from the first to be upgraded](upgrade-stalls-after-a-round.md)
- [An upgrade stalled at the second origin node](upgrade-stalls-in-a-round.md)
- [An upgrade stopped a region whose files gave its relays different addresses](upgrade-with-unlike-addresses.md)
- [A relay that restarts with no verified sibling starves the hosts that are serving](verification-starves-hosts.md)
- [A mirror published FSDP's rounded views of a module's weights](views-left-by-fsdp.md)
- [A session was ended as stuck while its layer waited its turn](waiting-layer-taken-for-stuck.md)
- [`load_dense` checked only the number of weights that no digest described](weights-without-a-layout.md)
- [A wide `networks` entry locked another site out of its own nodes](wide-network-locks-a-site-out.md)
- [A wrapper that calls no hook can be published half way through its step](wrapper-without-hooks.md)
- [The members' comparison left out the writers](writers-not-compared.md)
