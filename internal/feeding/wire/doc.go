// Package wire is the messages of a feed connection, generated from wire.proto.
package wire
