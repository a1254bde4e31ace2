# A bit that flips in an acknowledgement, or in an import's memory, is not noticed

**Open.**

**How it showed.** A trainer is told a version other than the one under which its rows were published. No host is affected.
And `freshet import` publishes a row that flipped after it was read from its file, while the origin was being asked for its own.

**Found by.** The author of [the checks on answers](bug-flips-that-nothing-checks.md).

**Cause.** An acknowledgement has no checksum outside TLS. An import's rows have none from the read until they are published.

**Not built.** A checksum in `PublishToGroupResponse` and `PublishResponse`, for both clients. And a sum for each row of an import, made as it is read and checked once the publisher has made its own.

**Tests.** `TestAVersionThatFlipsInAnAcknowledgementIsNoticed` and `TestAnImportPublishesNoRowThatFlippedInItsMemory`, which are expected to fail.
