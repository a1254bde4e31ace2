//go:build linux

package main

import (
	"compress/gzip"
	"encoding/gob"
	"os"
	"time"
)

// A moment is a time since the run began. One monotonic clock times everything.
type moment = time.Duration

const never = moment(1 << 62)

// A Record is all that the checkers know. Rows are numbered across the tables.
type Record struct {
	Target, Bound time.Duration
	// BoundSince is when the bound came into force, if it was off before.
	BoundSince moment
	Groups     int
	Tables     []Table
	Rows       []Row
	Hosts      []Host // Hosts[origin] stands for the origin's Read.

	Batches []*Batch
	Opens   []Open
	Repeats []Repeat

	Answers    []Answer
	Refusals   []Refusal
	Probes     []Probe
	Failures   []Failure
	Counts     []Count
	Mismatches []Mismatch
	Rescues    []Rescue

	Releases   []Release
	Promotions []Promotion
	Requests   []Request

	Rollbacks []Rollback
	Pasts     []Past
	Pauses    []Span // Times in which nothing was published to the table with a ttl.

	Senders []Sender
	Samples []Sample
	Budgets []Budget
	Paces   []Budget // Times in which a link loses no packet, so that its senders' pace shows on the wire.

	Losses         []Span   // Publishes that overlap one may be lost: the scenario destroyed every copy.
	Overrides      []moment // When each `freshet override` returned, or each `freshet resume` that may have raised the versions.
	Resumes        []moment // Those of them that were a resume.
	FurtherResumes []FurtherResume
	AllWell        []Span // The calls of status that gave no warning.
	Calms          []Calm
	Waits          []Wait
	Crashes        []string
	Lifecycle      string // The breach that ended package lifecycle's steps, if any did.
	Settled        moment // From here on nothing was written, and every host had had time to catch up.

	Faults   map[string]int
	Lookups  int           // By the Go Reader, failed or not.
	Lateness time.Duration // The longest that the audit itself was kept from running.
}

type Table struct {
	Name    string
	Rounded bool
	TTL     time.Duration
	Bound   time.Duration // That of its model, if not the record's.
}

type Row struct {
	Table, Partition int
	ID               uint64
}

const origin = 0

type Host struct {
	Name, Region string
	Partitions   []int
	Amnesiac     bool // It and all above it lost their folders, so nothing could keep it from going backward.
	Retired      bool // Stopped for good, so it need not converge.
	// MovedFrom is the host whose name this one took, at another address, or zero. It first started after MovedAt.
	MovedFrom int
	MovedAt   moment
}

type Span struct{ From, To moment }

// A FurtherResume is an era beyond its first that one `freshet resume` began in a group. See furtherResumes.
type FurtherResume struct {
	Group int
	End   moment // Of the command.
}

// A Batch is one publish. Writer, Epoch and Sequence give the order in which it was submitted.
type Batch struct {
	Writer          string
	Epoch, Sequence int
	Rows            []int32
	Hashes          []uint64 // Zero is a delete.
	Sent, Done      moment
	Versions        []uint64 // Zero, or nil, where there was no acknowledgement.
	Impatient       bool     // Given a short timeout on purpose.
	Fenced          bool
	Killed          moment  // When its trainer was killed, and sent nothing more, or zero.
	Forbidden       []int32 // The rows that share a request with one that breaks a guard.
	Err             string
}

// An Open is an answered OpenWriter.
type Open struct {
	Writer string
	Epoch  int
	Done   moment
}

// A Repeat is the answer to a batch that was sent again, under its stamp, after its acknowledgement.
type Repeat struct {
	Batch    int
	Done     moment
	Versions []uint64
}

type Kind int

const (
	// A sweep asks for all rows of a table and partition. Its Rows are those that differ from the last such answer.
	sweep Kind = iota
	// A lookup came through a Reader.
	lookup
	// A scan is a whole scan of a table.
	scan
	// An export has the live rows of all tables, from the files of `freshet export`.
	export
)

type Answer struct {
	Kind                   Kind
	Host, Table, Partition int
	Sent, Got              moment
	Rows                   []Seen
}

type Seen struct {
	Row     int32
	Version uint64
	Hash    uint64 // Zero is "not found".
}

// A Refusal is a sweep that failed. Unless NotReady, it stands for all partitions.
type Refusal struct {
	Host, Partition int
	Sent            moment
	NotReady        bool
}

// A Probe is a call of /readyz, made just after a refusal. Refused says that the same lookup was then refused again.
type Probe struct {
	Host           int
	Sent           moment
	Ready, Refused bool
	ByGRPC         bool // It was the health check of gRPC instead.
	OtherModel     bool // A model other than base was not refused both before and after it.
	Starting       bool // Base was still catching up after a start, which was less than a target ago.
}

// A Failure is a lookup that a Reader could not complete.
type Failure struct {
	Region     string
	Sent, Got  moment
	Partitions []int
	Err        string
	Denials    []Denial // The refusals that the Reader was given during the lookup.
	Overheard  bool     // Denials were taken from its connections, so that nothing in Err can stand for one.
}

// A Denial is a host's own word, to a Reader, that it could not answer for some partitions.
type Denial struct {
	Host       string
	Partitions []int
}

// A Mismatch is an answer that failed its checksum, and so was not taken.
type Mismatch struct {
	Node    string
	Got     moment
	Flipped bool // A bit had been flipped in the process that gave it.
}

// A Count is a whole scan of the ballast, more than a bound after its last change.
type Count struct {
	Host             int
	Sent             moment
	Deleted, Missing int // Rows that should not have been there, and that should have.
}

// A Rescue compares every row that some surviving copy held, before the operator acted, with the origin afterwards.
type Rescue struct {
	Holder string
	At     moment // When Kept was taken.
	Kept   []Seen
	After  []Seen // By row.
	// Deletes says that Kept has only rows that the holder knew to be deleted.
	Deletes bool
}

// baseRelease is the release of the configuration's tables, which the writers train.
const baseRelease = "base"

// A Release is another one. Each of its rows is written once.
type Release struct {
	Name   string
	Hashes map[int32]uint64 // By row. No two releases have a value in common.
}

// A Promotion is the start of the command that makes a release live in the one region that switches.
type Promotion struct {
	Release string
	Began   moment
}

// A Request is all that a ranker was given, by one lookup or several, from what it took to be one release.
type Request struct {
	Ranker, Release string
	Live            bool // Reader.Live chose the release, by Got. A ranker's requests are recorded in order.
	Got             moment
	Rows            []Seen
}

// A Rollback had stopped all writers by Done. Those that were opened before ResumeBegan stay stopped for good.
type Rollback struct{ Done, ResumeBegan moment }

// A Past is what a rollback or an export gave as every row's state at one moment.
type Past struct {
	Source string
	At     moment
	Rows   []Seen // By row. Only an export gives the versions of that moment, so the others have none.
}

// A Sender is a kernel counter of what one node sends to another site.
type Sender struct{ Node, From, To string }

// A Sample holds each Sender's Ethernet bytes so far, read at some time within the Span.
type Sample struct {
	Span
	Bytes []int64
}

// A Budget may be spent on a link during the Span. Target "*" is the site's egress.
type Budget struct {
	Span
	Source, Target string
	Bits           int
}

// A Calm is a time in which the documents promise that a region fails no lookup,
// or, if Region is empty, that each publish is acknowledged within Patience.
type Calm struct {
	Span
	Region, Promise string
	Patience        time.Duration
}

// A Wait is for something that must happen within a limit.
type Wait struct {
	Span
	What, Promise string
	Missing       string // Empty if it happened.
}

func (r *Record) save(path string) {
	file := get(os.Create(path))
	zip := get(gzip.NewWriterLevel(file, gzip.BestSpeed))
	must(gob.NewEncoder(zip).Encode(r))
	must(zip.Close())
	must(file.Close())
}

func loadRecord(path string) (r *Record) {
	file := get(os.Open(path))
	defer file.Close()
	must(gob.NewDecoder(get(gzip.NewReader(file))).Decode(&r))
	return r
}
