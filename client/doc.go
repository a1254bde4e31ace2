// Package client publishes rows to a Freshet cluster and looks them up.
//
// A trainer uses a [Publisher], and a ranker a [Reader]. Both learn the shape
// of the cluster from the nodes that they are given, and both find another
// node when one fails. [DialHost] talks to one host and no other.
//
// If a table's precision is not exact, a Publisher rounds its rows to a [Grid].
// [Receipt.Values] and [Publisher.Round] say which bytes hosts will serve.
//
// The rest is for operators: an [Origin] reads, lists and drops what was published, and
// [Status], [Hosts], [Verify], [Replace] and [Override] are behind the commands of those names.
package client
