package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

const (
	// writersShown keeps the text short with a thousand writers. The JSON has them all.
	writersShown = 6
	// A mirror that is further behind than laggingAfter is lagging, and a writer that has not published for quietAfter is quiet.
	laggingAfter = 10 * time.Second
	quietAfter   = time.Minute
	// A silent mirror is warned of for warnOfSilenceFor, since its job may have been made smaller on purpose.
	warnOfSilenceFor = time.Hour
)

var writerStopped = problem{"writer_silent", warning}

// addWriters takes each writer's latest epoch, and of that the latest publish and report that any node has had.
func (m *merger) addWriters() {
	merged := map[string]*freshetv1.WriterStatus{}
	for _, origin := range m.origins {
		for _, heard := range origin.Writers {
			writer := merged[heard.Name]
			if writer == nil || writer.Epoch < heard.Epoch {
				writer = &freshetv1.WriterStatus{Name: heard.Name, Epoch: heard.Epoch}
				merged[heard.Name] = writer
			}
			if heard.Epoch < writer.Epoch {
				continue
			}
			if isMoreRecent(heard.PublishedAgo, writer.PublishedAgo) {
				writer.PublishedAgo = heard.PublishedAgo
			}
			if isMoreRecent(heard.Mirror.GetReportedAgo(), writer.Mirror.GetReportedAgo()) {
				writer.Mirror = heard.Mirror
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		m.status.Writers = append(m.status.Writers, merged[name])
	}
}

// warnOfSilentMirrors finds a rank that has died among others. A job that has ended as a whole is FreshetNothingPublished's to tell of.
func (m *merger) warnOfSilentMirrors() {
	var running, silent []*freshetv1.WriterStatus
	for _, writer := range m.status.Writers {
		switch state := writer.Mirror.GetState(); {
		case state == freshetv1.MirrorState_MIRROR_STATE_RUNNING:
			running = append(running, writer)
		case state == freshetv1.MirrorState_MIRROR_STATE_SILENT && writer.Mirror.ReportedAgo.AsDuration() < warnOfSilenceFor:
			silent = append(silent, writer)
		}
	}
	if len(running) > 0 && len(silent) > 0 {
		m.warn(writerStopped, silent[0].Name, "has been silent for %s, while %d of %d mirrors go on. Hosts serve its rows as it last published them: restart that rank, or check its network",
			Age(silent[0].Mirror.ReportedAgo), len(running), len(running)+len(silent))
	}
}

// isMoreRecent compares two ages, of which nil means never.
func isMoreRecent(ago, other *durationpb.Duration) bool {
	return ago != nil && (other == nil || ago.AsDuration() < other.AsDuration())
}

// writerClass sorts writers by how much an operator needs to see them, most first.
type writerClass int

const (
	writerSilent writerClass = iota
	writerLagging
	writerQuiet
	writerActive
	writerFinished
)

func (c writerClass) String() string {
	return [...]string{"with a silent mirror", "lagging", "quiet", "publishing", "finished"}[c]
}

// classify also returns a rank within the class, lowest first.
func classify(writer *freshetv1.WriterStatus) (writerClass, time.Duration) {
	mirror, publishedAgo := writer.Mirror, writer.PublishedAgo.AsDuration()
	switch {
	case mirror.GetState() == freshetv1.MirrorState_MIRROR_STATE_SILENT:
		return writerSilent, mirror.ReportedAgo.AsDuration()
	case mirror.GetState() == freshetv1.MirrorState_MIRROR_STATE_CLOSED:
		return writerFinished, mirror.ReportedAgo.AsDuration()
	case mirror.GetBehind().AsDuration() > laggingAfter:
		return writerLagging, -mirror.Behind.AsDuration()
	case writer.PublishedAgo == nil:
		return writerQuiet, forgetWriterAfter
	case publishedAgo > quietAfter:
		return writerQuiet, publishedAgo // so that yesterday's imports do not hide a rank that has just died
	default:
		return writerActive, -publishedAgo
	}
}

// WritersDigest is the writers that most need a look, in words, for the command and the page.
type WritersDigest struct {
	Lines []WriterLine `json:"lines"`
	// Summary counts them all by their state.
	Summary string `json:"summary"`
}

// WriterLine is one writer of a WritersDigest.
type WriterLine struct {
	Name      string `json:"name"`
	State     string `json:"state"`
	Published string `json:"published"`
	Mirror    string `json:"mirror"`
	Troubled  bool   `json:"troubled"`
}

// DigestWriters has lines for at most so many writers.
func DigestWriters(writers []*freshetv1.WriterStatus, most int) WritersDigest {
	ordered := slices.SortedStableFunc(slices.Values(writers), func(a, b *freshetv1.WriterStatus) int {
		classA, rankA := classify(a)
		classB, rankB := classify(b)
		return cmp.Or(cmp.Compare(classA, classB), cmp.Compare(rankA, rankB))
	})
	digest := WritersDigest{Summary: countByClass(writers)}
	for _, writer := range ordered[:min(len(ordered), most)] {
		class, _ := classify(writer)
		line := WriterLine{Name: writer.Name, State: class.String(), Published: "-", Mirror: mirrorText(writer.Mirror), Troubled: class <= writerLagging}
		if writer.PublishedAgo != nil {
			line.Published = Age(writer.PublishedAgo) + " ago"
		}
		digest.Lines = append(digest.Lines, line)
	}
	return digest
}

// printWriters writes the writers that most need a look, and counts them all if those are not all.
func printWriters(w io.Writer, writers []*freshetv1.WriterStatus) {
	if len(writers) == 0 {
		return
	}
	digest := DigestWriters(writers, writersShown)
	printTable(w, "WRITER\tLAST PUBLISH\tMIRROR", digest.Lines, func(line WriterLine) string {
		return fmt.Sprintf("%s\t%s\t%s", line.Name, line.Published, line.Mirror)
	})
	if len(writers) > writersShown {
		fmt.Fprintf(w, "%s writers in all: %s. --json lists each.\n", humanize.Comma(int64(len(writers))), digest.Summary)
	}
}

func mirrorText(mirror *freshetv1.MirrorStatus) string {
	switch mirror.GetState() {
	case freshetv1.MirrorState_MIRROR_STATE_RUNNING:
		return Age(mirror.Behind) + " behind"
	case freshetv1.MirrorState_MIRROR_STATE_SILENT:
		return "silent for " + Age(mirror.ReportedAgo)
	case freshetv1.MirrorState_MIRROR_STATE_CLOSED:
		return "closed"
	default:
		return "-"
	}
}

func countByClass(writers []*freshetv1.WriterStatus) string {
	counts := map[writerClass]int64{}
	for _, writer := range writers {
		class, _ := classify(writer)
		counts[class]++
	}
	var texts []string
	for _, class := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%s %s", humanize.Comma(counts[class]), class))
	}
	return strings.Join(texts, ", ")
}
