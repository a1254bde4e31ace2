# A reader went on failing for minutes after a long cut had ended

**How it showed.** A Python reader was cut from its hosts for 115 s. Its lookups then failed for another 97 s, while those of a new reader worked at once. It was seen once.

**Found by.** A tester of the clients.

**Cause.** Its connections had outlived the cut, and TCP had backed off to two minutes between tries. Both clients limited that only on connections to origin nodes.

**Fix.** Any connection breaks once what it has sent goes unacknowledged for 5 s, and is dialled again.

**Tests.** `TestAConnectionToAnyNodeBreaksWhenNothingIsAcknowledged` and `test_a_connection_to_any_node_breaks_when_nothing_is_acknowledged` check the sockets' timeout. They make no cut.
After a real one of 62 s, another tester's readers recovered in under a second, where they had taken 48 to 52.

**Cost.** A lookup that would have outwaited a cut of over 5 s on its connection now needs a new one.
