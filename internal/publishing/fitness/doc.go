// Package fitness decides whether an origin node is well enough to lead Raft groups.
//
// Leading is an origin node's only job: with a group go its publishes, the feeds of its
// partitions and its share of every link. So a sick node need only give up its groups.
//
// Once a second each node measures its own [Vitals], with a [Recorder], and its [Judge] compares
// them with those of the other nodes. It is sick when it has done much worse than they have for a while.
// A node whose machine is slow does not wait for that, and sheds one group at a time.
// A link that is full, slow or cut, or a site that is overloaded, is the same for all, and makes nobody sick.
//
// Each node judges only itself. So there is one verdict on it, which cannot be disputed back and forth,
// and a node whose view is wrong cannot depose another.
//
// No promise rests on anything here. A wrong verdict moves leaders, as a clean stop would.
package fitness
