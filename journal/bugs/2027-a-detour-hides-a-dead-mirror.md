# 2027: A dead mirror stopped no clock while trainers could not reach the leader of group 0

**Fixed.** Lost data, under a short `ttl`. A model that tested [the roster of mirrors](1250-expired-rows-and-restarts.md) found it.

**How it showed.** Two mirrors were cut off from that one node, and published through another. One was killed, and with a `ttl` of 20 s its 10 rows expired.

**Cause.** A report stays at the node that gets it. The leader heard neither mirror, and took the clock to stand by itself.

**Fix and test.** Those of [2023](2023-a-dead-mirror-expires-beside-a-plain-publisher.md): silent mirrors are missing while their table is published to. On real processes all 10 rows now stayed, in one run. During such a cut, status names living mirrors as missing too.
