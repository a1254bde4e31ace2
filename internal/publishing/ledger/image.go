package ledger

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
	"github.com/larkfeed/freshet/internal/publishing/precision"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// image is a run of sections: the summary as JSON in gzip, then each copy, and last any records of refused rows.
//
// The summary is exact as of Freeze. The copies are saved while publishing goes
// on, and may be ahead of it. Replay gives each entry the version that it had
// before, and rows merge by highest version, so they come out the same.
type image struct {
	isSnapshot bool
	// backlogRatio is the most bytes of backlogs for each byte of rows.
	backlogRatio float64

	ledger      *Ledger
	incarnation int
	summary     summary
	copies      []*exporter.Copy
	refusedRows *refusedRows
	frontiers   []row.Version
	// damaged says that the summary's version is not to be trusted.
	damaged bool
	// sum is the summary's lineageSum as of Freeze.
	sum history.Sum
	// catalog is the summary's. Saved with a flipped bit, it would outlast every restart.
	catalog *catalog.Summed
}

type summary struct {
	Version row.Version
	Writers []writer
	Catalog *catalog.Catalog
	// Models lists those whose copies follow the base model's, in order.
	Models   []partition.Model `json:",omitempty"`
	History  history.History
	Lineage  lineage.Saved
	NextTerm uint64             `json:",omitempty"`
	Grids    []precision.Record `json:",omitempty"`
	// ForgottenEpoch is writers.forgottenEpoch.
	ForgottenEpoch uint64                     `json:",omitempty"`
	ExpiryClocks   map[row.Table]expiry.Clock `json:",omitempty"`
	// Changes is nil in the oldest images.
	Changes   *changes
	Rollbacks *rollbacks            `json:",omitempty"`
	Dating    *dating               `json:",omitempty"`
	Ranks     overtaking.SavedRanks `json:",omitzero"`
	// RecordsSalvages is false in images from before Changes had those.
	RecordsSalvages bool
}

func (s *summary) lineageSum() history.Sum {
	return s.Lineage.Sum(history.Position{History: s.History, Highest: s.Version}).With(s.NextTerm, 0)
}

// write compresses the summary. No part of it can be recomputed, so even a node whose disk has filled must find room for all of it.
func (s *summary) write(w io.Writer) error { return writeCompressed(w, s) }

func writeCompressed(w io.Writer, value any) error {
	compressed, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(compressed).Encode(value), compressed.Close())
}

// readCompressed reads a whole section. Older images have the JSON uncompressed.
func readCompressed(section io.Reader, value any) error {
	buffered := bufio.NewReader(section)
	first, err := buffered.Peek(1)
	if err != nil {
		return err
	}
	section = buffered
	if first[0] != '{' {
		if section, err = gzip.NewReader(buffered); err != nil {
			return err
		}
	}
	text, err := io.ReadAll(section)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

// Freeze is part of group.Machine.
func (l *Ledger) Freeze() group.Image {
	frozen := summary{Version: l.version, Writers: l.writers.list(), Catalog: l.Catalog(), History: l.history, NextTerm: l.nextTerm, Grids: l.Grids()}
	frozen.ForgottenEpoch = l.writers.forgottenEpoch
	frozen.Models = l.models[1:]
	frozen.Changes = new(l.changes)
	frozen.RecordsSalvages = true
	frozen.Rollbacks = l.rollbacks.Load()
	frozen.Dating = l.dating.Load()
	frozen.ExpiryClocks = l.clocks.save()
	frozen.Ranks = l.ranks.Save()
	frozen.Lineage = l.refusals.Save()
	if l.writers.damaged() || len(frozen.Writers) != len(l.writers.names) {
		l.MarkDamaged()
	}
	l.refusedRows.forgetUnneeded(l.writers, l.version)
	return &image{
		ledger: l, backlogRatio: math.MaxFloat32, incarnation: l.incarnation, summary: frozen, copies: l.copies,
		catalog: l.catalog.Load(), sum: frozen.lineageSum(), damaged: l.versionDamaged(), refusedRows: l.refusedRows,
	}
}

func (m *image) Limit(ratio float64) { m.backlogRatio, m.isSnapshot = ratio, true }

func (m *image) Save(w io.Writer) error {
	m.ledger.dropping.RLock()
	defer m.ledger.dropping.RUnlock()
	if m.incarnation != m.ledger.incarnation {
		return errors.New("the group's rows were replaced before they could be saved")
	}
	if m.damaged {
		return group.ErrMemory
	}
	slices.SortFunc(m.summary.Writers, byActivity)
	m.summary.Ranks.Sort()
	err := writeSection(w, m.summary.write)
	if m.summary.lineageSum() != m.sum || m.catalog.Damaged() || m.summary.Ranks.Damaged() ||
		slices.ContainsFunc(m.summary.Writers, func(w writer) bool { return w.damaged() }) {
		m.ledger.MarkDamaged()
		return group.ErrMemory
	}
	for i := 0; i < len(m.copies) && err == nil; i++ {
		err = writeSection(w, func(w io.Writer) error {
			frontier, err := m.copies[i].SaveWithin(w, m.backlogRatio)
			m.frontiers = append(m.frontiers, frontier)
			return err
		})
	}
	if errors.Is(err, rowset.ErrDamaged) {
		return group.ErrMemory
	}
	if err == nil {
		err = m.refusedRows.save(w)
	}
	if errors.Is(err, group.ErrMemory) {
		m.ledger.MarkDamaged()
	}
	if !m.isSnapshot { // which lets go of none of this node's log, and must not wait for its disk
		m.ledger.undo.Sync()
	}
	return err
}

func (m *image) Saved() {
	for i, held := range m.copies {
		held.Saved(m.frontiers[i])
	}
}

// Load is part of group.Machine. After an error the ledger must be dropped.
func (l *Ledger) Load(now time.Duration, r io.Reader) error {
	l.Reset(now) // frees the old rows first, so that the node never holds the group twice
	var saved summary
	if err := readCompressed(&sectionReader{r: r}, &saved); err != nil {
		return fmt.Errorf("the writers of group %d: %w", l.group, err)
	}
	l.setVersion(saved.Version)
	l.setChanges(changesOf(&saved).afterOlderCatalog(saved.Catalog, saved.Version))
	l.grids.Store(&saved.Grids)
	l.rollbacks.Store(saved.Rollbacks)
	l.dating.Store(saved.Dating)
	l.clocks.load(saved.ExpiryClocks)
	l.writers = newWriters(saved.Writers)
	l.writers.setForgottenEpoch(saved.ForgottenEpoch)
	l.ranks = saved.Ranks.Load()
	l.node.Learn(saved.Catalog) // it has the models' targets
	for _, model := range saved.Models {
		l.holdModel(now, model)
	}
	l.record(now, saved.Catalog)
	for i, held := range l.copies {
		if err := held.Load(now, &sectionReader{r: r}); err != nil {
			return fmt.Errorf("partition %v: %w", l.copyID(i), err)
		}
	}
	l.resumeRecording()
	l.setHistory(saved.History, saved.NextTerm)
	l.refusals.Load(history.Position{History: saved.History, Highest: saved.Version}, saved.Lineage)
	l.reviewClaims(now)
	rest := bufio.NewReader(r)
	if err := l.refusedRows.load(rest); err != nil {
		return fmt.Errorf("what follows the last partition of group %d: %w", l.group, err)
	}
	if _, err := rest.Peek(1); err != io.EOF {
		return errors.Join(fmt.Errorf("group %d does not end after its last partition", l.group), err)
	}
	return nil
}

// A section is pieces, each after its length in 4 bytes, and then a length of zero.
type sectionWriter struct{ w io.Writer }

func writeSection(w io.Writer, write func(io.Writer) error) error {
	if err := write(sectionWriter{w}); err != nil {
		return err
	}
	return binary.Write(w, binary.LittleEndian, uint32(0))
}

func (s sectionWriter) Write(piece []byte) (int, error) {
	if len(piece) == 0 {
		return 0, nil
	}
	if err := binary.Write(s.w, binary.LittleEndian, uint32(len(piece))); err != nil {
		return 0, err
	}
	return s.w.Write(piece)
}

type sectionReader struct {
	r     io.Reader
	left  uint32
	ended bool
}

func (s *sectionReader) Read(into []byte) (n int, err error) {
	if s.left == 0 && !s.ended {
		err = binary.Read(s.r, binary.LittleEndian, &s.left)
		s.ended = err == nil && s.left == 0
	}
	if s.ended {
		return 0, io.EOF
	}
	if err == nil {
		n, err = s.r.Read(into[:min(len(into), int(s.left))])
		s.left -= uint32(n)
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
