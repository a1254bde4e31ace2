# A dense layer starved rows past the bound, and hot rows starved a layer

## How it showed

There was no fault, and the link had room. Rows needed two thirds of a connection, and a small layer was published at every step: the host refused for good. A large layer was kept past the bound in the same way by 200 hot rows.

## The cause

While both had work, layers and rows each got half of a connection, whatever their deadlines. A connection also claimed no more of its link for its layers.

## The fix

Each session says what its rows and its layers need in order to meet the target and the bound, and `mux/lanes.go` divides the connection by that. Each lane has what the bound needs of it.
Layers also get half of what the rows' target leaves. Among layers, one whose deadline needs more than an even part goes first, and it adds to its connection's weight on the link.
Inside a region, where there is no budget, layers had always gone first. The two lanes now take equal bytes there.

## Tests

`TestADenseLayerThatIsPublishedOftenStarvesNoRowPastTheBound`, `TestAFewHotRowsStarveNoDenseLayerPastTheBound`, `TestWhatNeedsMostOfAConnectionForTheBoundGetsIt`,
`TestRowsThatArePastTheBoundPushNoLayerThere`, `TestALayerBorrowsFromTheLinksOtherConnections` and `TestWithoutABudgetLayersAndRowsShareEvenly`.

## What it cost

On a full link, a layer that is published often is less fresh than it was. A layer still has only its sender's share of a link, and `freshet plan` still does not count layers.

**Found by** the review that made the list of known bugs.
