# Tries against slow followers' giving way

A model that had not written it tested [the change](slow-followers-give-way.md), on six cores. It found bugs [1800](bugs/1800-slow-writes-never-catch-up.md) and [1801](bugs/1801-slow-writes-cost-copies.md).

## The scenario with a history

With the default history, the worst wait in `slow-followers` was 24.8 s.
