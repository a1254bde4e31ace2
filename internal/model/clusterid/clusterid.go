// Package clusterid tells one cluster from another of the same name.
//
// A name is written in a file, and so is used again: by a cluster that is made anew, or
// by the same machines on empty folders. Rows of two such clusters must never meet,
// since their versions come from different logs. So a cluster also has a random id.
// Every data folder and every connection carries it, and a node never trades its id for another.
//
// The id flows down. `freshet init` has one origin node make it, the other origin nodes
// take it from that one, relays from the origin, and hosts from their relays.
package clusterid

import (
	"encoding/hex"
	"strings"
)

// ID is a cluster's id. To all but this package it is an opaque string.
type ID string

const (
	// None is the id of a node on an empty folder. It matches nothing, not even itself.
	None ID = ""
	// Legacy stands for the id of a folder or a node from before there were ids.
	Legacy ID = "legacy"
)

// upgradedPrefix begins the id of a cluster that began without one.
const upgradedPrefix = "upgraded-"

// New returns the id of a cluster that starts empty.
func New(random [16]byte) ID { return ID(hex.EncodeToString(random[:])) }

// NewUpgraded returns an id for a cluster whose nodes are Legacy.
func NewUpgraded(random [16]byte) ID { return upgradedPrefix + New(random) }

// Upgraded reports whether the cluster began before there were ids.
func (id ID) Upgraded() bool { return strings.HasPrefix(string(id), upgradedPrefix) }

// Valid reports whether id is one that this package makes. An id becomes part of a file's name.
func (id ID) Valid() bool {
	random, err := hex.DecodeString(strings.TrimPrefix(string(id), upgradedPrefix))
	return id == Legacy || err == nil && len(random) == 16
}

// Matches reports whether two nodes may exchange rows. A Legacy node can be
// part of a cluster that was upgraded, but never of one that `freshet init` made.
func (id ID) Matches(other ID) bool {
	if id == None || other == None {
		return false
	}
	return id == other || id.MayBecome(other) || other.MayBecome(id)
}

// MayBecome reports whether a node with this id may take next in its place.
func (id ID) MayBecome(next ID) bool {
	return next.Valid() && (id == None || id == Legacy && next.Upgraded())
}

// Describe names the cluster for people.
func (id ID) Describe() string {
	switch id {
	case None:
		return "no cluster"
	case Legacy:
		return "a cluster from before there were ids"
	}
	return "cluster " + string(id)
}

// Prevailing returns the id that most of the origin nodes match, given the id of each.
// It returns None if they are all empty, or if two clusters have as many nodes.
func Prevailing(nodes []ID) ID {
	best, most, tied := None, 0, false
	for _, id := range nodes {
		matching := 0
		for _, other := range nodes {
			if id == other || other == Legacy && id.Upgraded() {
				matching++
			}
		}
		switch {
		case id == None || id == best:
		case matching > most:
			best, most, tied = id, matching, false
		case matching == most:
			tied = true
		}
	}
	if tied {
		return None
	}
	return best
}
