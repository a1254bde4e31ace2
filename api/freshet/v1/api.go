// Package freshetv1 is Freshet's gRPC API. The .proto files beside it are its
// documentation, and `make generate` turns them into the .pb.go files.
//
// Go programs will find package client easier: it routes and retries.
package freshetv1

const (
	// MaxLookupRows is the most ids that one lookup or page may hold.
	MaxLookupRows = 1 << 16
	// MaxLookupTables is the most tables that one call of LookupMany may name.
	MaxLookupTables = 256
	// MaxLookupBytes is the most bytes of values that one answer may hold.
	MaxLookupBytes = 64 << 20
	// MaxMessageBytes is the message size to allow in gRPC, whose default of
	// 4 MiB is too little for a dense layer.
	MaxMessageBytes = 96 << 20
)

// ClusterIDHeader is the gRPC metadata in which a caller names the cluster that it means to reach.
const ClusterIDHeader = "freshet-cluster-id"
