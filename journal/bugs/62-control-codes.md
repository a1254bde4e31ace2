# A host could write control codes to the operator's terminal

**How it showed.** A host gave escape sequences as its reason for refusing. `freshet status` and `freshet hosts` then cleared the screen, printed "All is well." and hid the rest.

**Cause.** Names, addresses and reasons went from a host to the terminal as they were.

**Fix.** Cleaning a host's report at its relay would have left a stolen relay the same attack. So the clients do it: the Go client, which every command uses, replaces control codes
in each text of each answer and error, and the Python client in its errors.

**Tests.** `TestAHostWritesNoControlCodesToTheOperatorsTerminal`, `test_what_a_host_says_reaches_no_terminal_with_control_codes`.

**Cost.** A text in an answer can no longer have several lines.

**Found by** the review that made the list of known bugs.
