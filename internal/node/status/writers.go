package status

import (
	"container/list"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	// A node remembers the maxWriters that it has heard of last, each for up to forgetWriterAfter.
	maxWriters        = 4096
	forgetWriterAfter = 24 * time.Hour
	maxWriterName     = 128
	// mirrorSilentAfter is several of a mirror's reports, and longer than a change of leader.
	mirrorSilentAfter = 15 * time.Second
)

// Writers is what one origin node has heard of each writer. It serves the WriterService.
// Its zero value is ready, and it is safe for concurrent use.
type Writers struct {
	freshetv1.UnimplementedWriterServiceServer
	// IsOnARoster, if set, says whether a table's ttl would wait for a writer's mirror.
	IsOnARoster func(writer string, epoch uint64) bool

	mu     sync.Mutex
	byName map[string]*list.Element
	// records has each *writerRecord, the least recently heard of first.
	records list.List
}

// writerRecord covers one epoch of a writer. Its times are on clock.Now.
type writerRecord struct {
	name    string
	epoch   uint64
	heardAt time.Duration

	hasPublished bool
	publishedAt  time.Duration

	// report is nil unless a mirror has reported.
	report     *mirrorReport
	reportedAt time.Duration
}

type mirrorReport struct {
	behind time.Duration
	closed bool
	tables []string
}

// MirrorReport is the last that a writer's mirror has sent to this node.
type MirrorReport struct {
	Epoch  uint64
	At     time.Duration
	Tables []string
}

// MirrorReports returns them by writer.
func (w *Writers) MirrorReports() map[string]MirrorReport {
	w.mu.Lock()
	defer w.mu.Unlock()
	reports := map[string]MirrorReport{}
	for name, element := range w.byName {
		if record := element.Value.(*writerRecord); record.report != nil {
			reports[name] = MirrorReport{record.epoch, record.reportedAt, record.report.tables}
		}
	}
	return reports
}

// NotePublish records that rows under a stamp have been acknowledged.
func (w *Writers) NotePublish(now time.Duration, stamp *freshetv1.Stamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	record := w.hear(now, stamp.GetWriter(), stamp.GetEpoch())
	if record != nil {
		record.hasPublished = true
		record.publishedAt = now
	}
}

// ReportMirror is part of the WriterService.
func (w *Writers) ReportMirror(_ context.Context, request *freshetv1.ReportMirrorRequest) (*freshetv1.ReportMirrorResponse, error) {
	if request.Writer == "" || len(request.Writer) > maxWriterName {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "writer: give a name of 1 to %d bytes", maxWriterName)
	}
	w.noteReport(clock.Now(), request)
	// Only the log outlives this leader, so a mirror repeats its last report until the log has it.
	if len(request.Tables) == 0 && w.IsOnARoster != nil && w.IsOnARoster(request.Writer, request.Epoch) {
		return nil, grpcstatus.Error(codes.Unavailable, "the end of this mirror has not been logged yet: report it again")
	}
	return &freshetv1.ReportMirrorResponse{}, nil
}

func (w *Writers) noteReport(now time.Duration, request *freshetv1.ReportMirrorRequest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	record := w.hear(now, request.Writer, request.Epoch)
	if record != nil {
		record.report = &mirrorReport{behind: max(request.Behind.AsDuration(), 0), closed: request.Closed, tables: request.Tables}
		record.reportedAt = now
	}
}

// hear returns the record of a writer's epoch. It returns nil for an epoch that has been
// replaced, so that a fenced trainer which still reports does not hide its dead successor.
func (w *Writers) hear(now time.Duration, name string, epoch uint64) *writerRecord {
	element := w.byName[name]
	if element == nil {
		element = w.add(name)
	}
	record := element.Value.(*writerRecord)
	if epoch < record.epoch {
		return nil
	}
	if epoch > record.epoch {
		*record = writerRecord{name: name, epoch: epoch}
	}
	record.heardAt = now
	w.records.MoveToBack(element)
	return record
}

func (w *Writers) add(name string) *list.Element {
	if w.byName == nil {
		w.byName = map[string]*list.Element{}
	}
	if w.records.Len() == maxWriters {
		oldest := w.records.Remove(w.records.Front()).(*writerRecord)
		delete(w.byName, oldest.name)
	}
	w.byName[name] = w.records.PushBack(&writerRecord{name: name})
	return w.byName[name]
}

func (w *Writers) describe(now time.Duration) (all []*freshetv1.WriterStatus) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for element := w.records.Back(); element != nil; element = element.Prev() {
		record := element.Value.(*writerRecord)
		if now-record.heardAt > forgetWriterAfter {
			break
		}
		all = append(all, record.describe(now))
	}
	return all
}

func (r *writerRecord) describe(now time.Duration) *freshetv1.WriterStatus {
	writer := &freshetv1.WriterStatus{Name: r.name, Epoch: r.epoch}
	if r.hasPublished {
		writer.PublishedAgo = durationpb.New(max(now-r.publishedAt, 0))
	}
	if r.report == nil {
		return writer
	}
	ago := max(now-r.reportedAt, 0)
	writer.Mirror = &freshetv1.MirrorStatus{Behind: durationpb.New(r.report.behind), ReportedAgo: durationpb.New(ago)}
	switch {
	case r.report.closed:
		writer.Mirror.State = freshetv1.MirrorState_MIRROR_STATE_CLOSED
	case ago > mirrorSilentAfter:
		writer.Mirror.State = freshetv1.MirrorState_MIRROR_STATE_SILENT
	default:
		writer.Mirror.State = freshetv1.MirrorState_MIRROR_STATE_RUNNING
	}
	return writer
}
