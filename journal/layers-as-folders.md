# The folders are the layers

**Problem.** `internal/` had 46 folders side by side, so its listing said nothing of the design. A table in ARCHITECTURE.md sorted them, but the
test that was to hold the tree to it named only 14, and checked no direction of imports.

**Options.** No speed is at stake, so none was measured.

- *Stay flat, and list every package in the test.* Paths stay short, but the order would exist only in two lists.
- *A folder for each role.* Most of the code runs in all three roles, so it would end in a fourth folder called "shared".
- *One folder for all protocol code.* That shows what a simulation can drive, but puts Raft beside the coder.
- *A folder for each layer.* Chosen. The imports already fell into eight layers, and none had to be changed to fit.

The rules are now about folders, so a new package comes under them without being listed. Five planted breaches were each caught: an import against the
order, a file, a clock, an unseeded random number, and a package missing from the table. `publishing` comes after `feeding`, though a row is published
first: a ledger calls the copies, and they know nothing of Raft.

**Reading the whole for this found two bugs,** each where two features met.

- A whole snapshot covered every table in its manifest, even one whose tensors `--rename` sent elsewhere. Restoring a table beside the live one
  deleted all 369 rows of the live one in a trial. Now a table is covered only by tensors that go to it.
- Loans knew the sibling relay by its name, and a host may choose any name. One could have backed a share that the sibling was spending.
