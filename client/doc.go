// Package client publishes rows to a Freshet cluster and looks them up.
//
// A trainer uses a [Publisher], and a ranker a [Reader]. Both learn the shape
// of the cluster from the nodes that they are given, and both find another
// node when one fails. [DialHost] talks to one host and no other.
package client
