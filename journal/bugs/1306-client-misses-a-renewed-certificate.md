# 1306: A client that had changed its working folder never saw a renewed certificate

**Fixed.** Found by a model that tested real processes.

**How it showed.** A Python or C ranker was given `certs/reader`, and then changed its working folder. The certificate was renewed in time. Once the old one had ended and a host had restarted, every lookup failed. Nothing had warned.

**Cause.** Both clients read the files again by the relative path, and kept the old ones in silence if that failed. Only nodes reported the end of a certificate.

**Fix.** The path is made absolute when it is given, without resolving its links, so a mounted Secret still works. Each client also looks at its folder every ten seconds, even if it is idle.
It warns if the folder cannot be read twice in a row, and in the last 14 days of its certificate or authority. A certificate with a short life gets its last sixth instead, or one that is renewed daily would warn for ever. The same warning comes once an hour.

Go warns through `log/slog`, Python through `logging`, and the C library on standard error. It writes there by a plain system call, because Go kills a program whose `os.Stderr` is a broken pipe.

**Tests.** `TestAClientThatChangesItsWorkingFolderTakesUpARenewal`, `TestAClientReportsAFolderThatStaysUnreadableAndTheEndOfItsCertificate`, and the last three of `test_tls.py`. Each was seen to fail with its part of the fix taken out.
