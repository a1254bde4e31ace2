// Package precision steers the grids of tables whose precision is `auto`.
//
// It predicts, and does not probe. Every origin node watches what trainers publish:
//
//   - a [Sampler] counts all writes, and keeps a few with the values that they replace;
//   - measure.go turns those into how far rows move, and what the real coder spends on them;
//   - recent_writes.go keeps the recent past, and tells training from pauses and first loads;
//   - a [Survey] looks at stored rows, for their size.
//
// On the node that leads group 0, the [Controller] hands all that to package tradeoff with the
// configured budgets, and moves to the best grids if the gain is worth a move. Its decisions go
// into the group's log as [Record]s, so the next leader starts from them.
//
// It never looks at a backlog. So a region that is cut off or catching up cannot coarsen a grid,
// and neither can rows that are marked as bulk, which are not counted.
//
// [ErrorSums] steers nothing. It estimates the error that rounding has added, for operators to see.
//
// No promise rests on this package. It has no clock: its caller ends each period.
// journal/steering-the-grid.md has the controllers that were tried.
package precision
