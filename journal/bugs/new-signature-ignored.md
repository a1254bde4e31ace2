# Replacing the authority took hosts down, if the old certificates had been renewed meanwhile

**How it showed.** The new authority's folder was made, the old certificates were renewed, and then the [steps](../../docs/security.md#a-stolen-folder) went on.
A host that restarted before its relays stayed "catching up after a start" until they restarted too.

**Found by** a tester of the ports.

**Cause.** Of two signatures of one catalog, a node kept that of the later certificate, which here was the old authority's. Restarted hosts rejected it.

**Fix.** A node remembers each sender's last signature. Once a second it checks its own, and if that is void it takes one of those that is not.

**Test.** `TestANewAuthoritysSignatureIsTakenThoughItsCertificateIsTheOlder`. The tester's run with real processes passes too.

**Cost.** Each relay and host checks one signature a second.

**Not chosen.** Going by the authority's date fails for a move to an older authority of your own. Taking whichever came last lets a relay bring an old one back.
