# Renewal passed over certificates made with `--host`

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** `freshet certs` exited 0, and left one to end within a day.

**Cause.** Single hosts came only from the flags.

**Fix.** They also come from the folder.

**Tests.** `TestRenewalCoversHostsThatHaveCertificatesOfTheirOwn`.
