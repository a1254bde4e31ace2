//go:build linux

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/zeebo/xxh3"
)

type table struct {
	name, format, precision string
	dimension               int // Zero for dense layers.
	rows                    int
	retired                 bool
	sparse                  bool
	guarded                 bool
	ttl                     time.Duration
	bound                   time.Duration // Set only in a table of the second model.
	first                   int           // The number of its first row.
}

// The tables, by their place in the model.
const (
	exactTable = iota
	stepTable
	autoTable
	denseTable
	ballastTable // Only in some scenarios.
)

// The last rows of the exact table are deleted one by one, and never written again.
const graveyard = 1000

func (t table) yaml() string {
	name, _, _ := strings.Cut(t.name, "@")
	fields := fmt.Sprintf("name: %s, format: %s", name, t.format)
	if t.dimension == 0 {
		fields += ", dense: true"
	} else {
		fields += fmt.Sprintf(", dimension: %d, precision: %s, retired: %v", t.dimension, t.precision, t.retired)
	}
	if t.guarded {
		fields += fmt.Sprintf(", max_norm: %d, max_move: %d", maxNorm, maxMove)
	}
	if t.ttl > 0 {
		fields += fmt.Sprintf(", ttl: %v, max_expiry_share: 1", t.ttl)
	}
	return "{" + fields + "}"
}

func (t table) encoding() client.Format { return get(client.ParseFormat(t.format)) }

// partition follows docs/api.md.
func (t table) partition(id uint64) int {
	format := map[string]freshetv1.Format{
		"fp32": freshetv1.Format_FORMAT_FP32, "fp16": freshetv1.Format_FORMAT_FP16,
		"bf16": freshetv1.Format_FORMAT_BF16, "int8": freshetv1.Format_FORMAT_INT8,
	}[t.format]
	x := id ^ (xxh3.HashString(t.name)<<20 | uint64(format)<<16 | uint64(t.dimension))
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return int((x ^ x>>31) % uint64(partitions))
}

// The model is the trainers' true weights.
type model struct {
	tables []table
	layer  int  // The most weights in a dense layer.
	odd    bool // See layout.odd.
	rows   []Row
	byID   []map[uint64]int32 // For each table.
	cells  [][mostPartitions][]int32
	listed atomic.Int32 // So many of the tables are in the files.

	mu      sync.Mutex
	weights [][]float32
}

func newModel(random *rand.Rand, l layout) *model {
	m := &model{tables: []table{
		pick(random, []table{
			{name: "exact", format: "fp16", precision: "exact", dimension: 48, rows: 8000},
			{name: "exact", format: "fp32", precision: "exact", dimension: 24, rows: 8000},
			{name: "exact", format: "int8", precision: "exact", dimension: 88, rows: 8000},
		}),
		{name: "stepped", format: "fp32", precision: "2^-7", dimension: 16, rows: 1500},
		{name: "steered", format: pick(random, []string{"fp16", "bf16"}), precision: "auto", dimension: 32, rows: 2500},
		{name: "layers", format: "fp32", rows: 4},
	}}
	if l.ballast > 0 {
		m.tables = append(m.tables, table{name: "ballast", format: "fp32", precision: "exact", dimension: 1, rows: ballastSample})
	}
	if l.guards {
		m.tables = append(m.tables, guardedTable)
		for i := range m.tables {
			m.tables[i].guarded = true
		}
	}
	if l.inherited {
		m.tables = append(m.tables, inheritedTable)
	}
	if l.expiry {
		m.tables = append(m.tables, expiringTable)
	}
	if l.ads {
		m.tables = append(m.tables, adsTable)
	}
	m.listed.Store(int32(len(m.tables)))
	m.tables = append(m.tables, sparseTables(l.sparse)...)
	m.cells = make([][mostPartitions][]int32, len(m.tables))
	for index := range m.tables {
		t := &m.tables[index]
		t.first = len(m.rows)
		m.byID = append(m.byID, map[uint64]int32{})
		for i := range t.rows {
			id, number := uint64(i), int32(len(m.rows))
			if i%2 == 1 {
				id = random.Uint64() | 1<<40
			}
			p := t.partition(id)
			m.rows = append(m.rows, Row{index, p, id})
			m.byID[index][id] = number
			m.cells[index][p] = append(m.cells[index][p], number)
		}
	}
	m.weights = make([][]float32, len(m.rows))
	return m
}

// train moves a row's weights, and returns a copy. Some moves are too small to change a rounded row.
func (m *model) train(random *rand.Rand, row int32) []float32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.tables[m.rows[row].Table]
	step := 0.01
	if table := m.rows[row].Table; (table == stepTable || table == autoTable) && random.IntN(3) == 0 {
		step = 0.00005
	}
	if m.weights[row] == nil || t.dimension == 0 && random.IntN(4) == 0 {
		length := t.dimension
		if length == 0 {
			length = 100 + random.IntN(m.layer)
		}
		m.weights[row], step = make([]float32, length), 0.1
	}
	for i := range m.weights[row] {
		m.weights[row][i] += float32(step * random.NormFloat64())
	}
	weights := append([]float32(nil), m.weights[row]...)
	if m.odd && random.IntN(8) == 0 {
		makeOdd(random, t.format, weights)
	}
	return weights
}

// makeOdd sets some or all weights to the ends of a format's range, as a trainer that diverges does.
func makeOdd(random *rand.Rand, format string, weights []float32) {
	greatest := map[string]float32{"fp32": math.MaxFloat32, "bf16": 3e38, "fp16": 65504, "int8": 1e38}[format]
	choices := []float32{0, math.SmallestNonzeroFloat32, 1e-38, 6e-8, 1, greatest / 1024, greatest}
	if random.IntN(2) == 0 {
		choices = []float32{pick(random, choices)}
	}
	for i, every := 0, pick(random, []int{1, 1, 2, 7}); i < len(weights); i += every {
		weights[i] = pick(random, choices) * pick(random, []float32{-1, 1})
	}
}

// indexOf returns a table's place in the model.
func (m *model) indexOf(wanted table) int {
	return slices.IndexFunc(m.tables, func(t table) bool { return t.name == wanted.name })
}

func (m *model) ids(rows []int32) (ids []uint64) {
	for _, row := range rows {
		ids = append(ids, m.rows[row].ID)
	}
	return ids
}

// draw returns distinct rows of a table. Most are from a few hot ones, and some from anywhere but the graveyard.
func (m *model) draw(random *rand.Rand, table, count int) (rows []int32) {
	t := m.tables[table]
	living := t.rows
	if table == exactTable {
		living -= graveyard
	}
	zipf := rand.NewZipf(random, 1.05, 20, uint64(living-1))
	seen := map[int]bool{}
	for range count {
		if i := int(zipf.Uint64()); !seen[i] {
			seen[i] = true
			rows = append(rows, int32(t.first+i))
		}
	}
	return rows
}

// hash stands for a value in the record. It is never zero.
func hash(value []byte) uint64 { return xxh3.Hash(value) | 1 }

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
