# Two finished edits between two optimizers let half an update out

**Fixed** by [copying only at safe moments](../copying-at-safe-moments.md). A `mark` or a block between two listed optimizers is never a safe moment. Trainer A's next training forward pass ends its update. If it makes none, it gets an error.

**While it was open.** No fix is possible while updates by hand are published after one that an optimizer sat out.
`test_two_finished_edits_between_two_optimizers_publish_no_half_update` shows it.

**Found by.** The author of [the fix for a tower that stood still](tower-frozen-by-an-open-update.md), which brings it.

**How it shows.** After its first optimizer's step, a trainer edits a tower twice, and each edit has its own `mark` or `with mirror.step():`. If a round passes before the second optimizer's step,
or the trainer calls `sys.exit` there, the tower is published without that step. Otherwise a later update or a `flush` replaces it. One edit, or two in one block, is safe.

**Why no fix is possible.** Trainer A's second optimizer sits the update out, and A goes on with n updates by hand. Trainer B makes the same n edits, and then the second step.
Until then the two have made the same calls and have the same weights. A mirror that publishes A's tower for some n publishes B's half. One that never does leaves A's tower frozen, or must refuse both.

**Why the fix stays.** A frozen tower is wrong for as long as the trainer runs, and A does just what the README says. To refuse would stop A, which earlier code served.

**Until then.** Put the whole update, with both steps, inside one `with mirror.step():`.
