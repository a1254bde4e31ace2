package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/trust"
)

var (
	towerTables = []Table{
		{Name: "tower", Format: FP32}, {Name: "items", Format: FP16, Dimension: 1},
		{Name: "tower@v2", Format: FP32}, {Name: "items@v2", Format: FP16, Dimension: 1},
	}
	brandTables = []Table{{Name: "brands", Format: FP16, Dimension: 1}, {Name: "brands@v2", Format: FP16, Dimension: 1}}
	towerModel  = ModelSpec{
		Towers:     []TowerSpec{{Table: "tower", Tensors: []TensorSpec{{Name: "weight", Shape: []int64{1}}, {Name: "bias", Shape: []int64{1}}}}},
		Embeddings: []EmbeddingSpec{{Table: "items", Format: FP16, Dimension: 1, Options: `{"num_embeddings": 10}`}},
	}
)

// towerHost has the same tower in each release. Its weight is its version.
type towerHost struct {
	freshetv1.UnimplementedLookupServiceServer
	mu sync.Mutex
	// tagged is the version whose tag it has.
	version, tagged uint64
	// itemsOfV2 is the number of rows. The release base has 10.
	itemsOfV2  uint64
	sentTowers int
	// haveBrands is the releases in which that table has rows.
	haveBrands []string
	// behind is taken from the hour for which its answers are good.
	behind time.Duration
}

func (h *towerHost) change(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

func (h *towerHost) LookupMany(_ context.Context, request *freshetv1.LookupManyRequest) (*freshetv1.LookupManyResponse, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	table, _ := findTable(slices.Concat(towerTables, brandTables), request.Tables[0])
	model, _ := towerModel.parse()
	valueOf := func(version uint64) []byte { return Encode(nil, FP32, []float32{0, float32(version)}) }
	response := &freshetv1.LookupManyResponse{Host: "host", GoodFor: durationpb.New(time.Hour - h.behind)}
	for _, id := range answer.Unpack(request.Ids) {
		value, found := []byte(nil), true
		switch {
		case strings.HasPrefix(table.Name, "brands"):
			value, found = make([]byte, 2), slices.Contains(h.haveBrands, table.Release())
		case table.Dimension > 0:
			value, found = make([]byte, 2), id < map[string]uint64{"base": 10, "v2": h.itemsOfV2}[table.Release()]
		case id == tower.LayoutID:
			value = tower.EncodeLayouts(row.FP32, []tower.Layout{model.towers["tower"].layout})
		case id != 0:
			value = tower.EncodeTags(row.FP32, []tower.Tag{tower.TagOf(model.towers["tower"].layout, valueOf(h.tagged))})
		case h.version > request.KnownLayerVersion:
			value = valueOf(h.version)
			h.sentTowers++
		}
		response.Values = append(response.Values, value...)
		response.Versions = append(response.Versions, answer.Pack([]uint64{h.version})...)
		response.Found = append(response.Found, map[bool]byte{true: 1}[found])
		if table.Dimension == 0 {
			response.Lengths = append(response.Lengths, uint32(len(value)))
		}
	}
	response.Checksum, _ = answer.SumLookupMany(request, []int{table.Width()}, response)
	return response, nil
}

func loadedTowers(t *testing.T) (*Towers, *towerHost) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h, host := &towerHost{version: 5, tagged: 5}, grpc.NewServer()
	freshetv1.RegisterLookupServiceServer(host, h)
	go host.Serve(listener)
	t.Cleanup(host.Stop)
	connection, err := dial(trust.Host, listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	reader := &Reader{connections: &connections{}, release: "base"}
	reader.SetHedge(time.Hour)
	reader.routes.Store(&routes{tables: towerTables, holders: [][]*server{{{connection: connection}}}})
	towers, err := reader.LoadTowers(t.Context(), towerModel)
	if err != nil {
		t.Fatal(err)
	}
	return towers, h
}

func weightOf(towers *Towers) float32 {
	loaded, _ := towers.Tower("tower")
	value, _ := loaded.Tensor("weight")
	return Decode(nil, FP32, value)[0]
}

func TestTowersLastAsLongAsTheirHostSaysAndARefreshRenewsThemUnfetched(t *testing.T) {
	towers, host := loadedTowers(t)
	loaded := towers.loaded["tower"]
	if left := time.Until(loaded.validity.until); towers.Check() != nil || left <= 0 || left > time.Hour {
		t.Fatalf("the tower is good for %v, and its host said an hour", left)
	}
	loaded.validity.until = time.Now()
	towers.loaded["tower"] = loaded
	host.change(func() { host.version = 4 }) // as a copy that is a little behind
	next, err := towers.Refresh(t.Context())
	if err != nil || towers.Check() == nil || next.Check() != nil || weightOf(next) != 5 {
		t.Fatalf("the refresh gave %v, and the old towers %v", err, towers.Check())
	}
	host.change(func() {
		if host.sentTowers != 1 {
			t.Errorf("the tower was sent %d times", host.sentTowers)
		}
	})
}

func TestWeightsAreLoadedOnlyWithTheirTag(t *testing.T) {
	towers, host := loadedTowers(t)
	host.change(func() { host.version = 6 })
	briefly, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if next, err := towers.Refresh(briefly); next != nil || err == nil {
		t.Fatal("weights were loaded that nobody has tagged")
	}
	host.change(func() { host.tagged = 6 })
	if next, err := towers.Refresh(t.Context()); err != nil || weightOf(next) != 6 || weightOf(towers) != 5 {
		t.Fatalf("the tagged weights were not loaded: %v", err)
	}
}

func TestTowersStayWithTheirReleaseIfAnImportedOneHasAnotherSize(t *testing.T) {
	towers, host := loadedTowers(t)
	view := *towers.reader.routes.Load()
	view.releases = releases{confirmed: true, region: "here", all: []*freshetv1.Release{
		{Name: "base", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE},
		{Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE, LiveIn: []string{"here"}},
	}}
	towers.reader.routes.Store(&view)
	for version, items := range slices.All([]uint64{20, 5, 10}) {
		host.change(func() { host.itemsOfV2, host.version, host.tagged = items, uint64(6+version), uint64(6+version) })
		next, err := towers.Refresh(t.Context())
		stays := errors.Is(err, ErrMisfit) && strings.Contains(err.Error(), "does not end after 10 rows") && next.Reader().Release() == "base"
		moves := err == nil && next.Reader().Release() == "v2"
		if moves != (items == 10) || stays == moves || weightOf(next) != float32(6+version) {
			t.Errorf("with %d rows in v2: got %v", items, err)
		}
	}
}

func TestARefreshTakesAShorterValidityThanTheTowersHad(t *testing.T) {
	for name, earlier := range map[string]Validity{"a longer bound": {time.Now().Add(24 * time.Hour)}, "no bound": {}} {
		towers, _ := loadedTowers(t)
		loaded := towers.loaded["tower"]
		loaded.validity = earlier
		towers.loaded["tower"] = loaded
		next, err := towers.Refresh(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if until := next.loaded["tower"].validity.until; until.IsZero() || time.Until(until) > time.Hour {
			t.Errorf("after %s, the tower is good until %v, and its host has just said an hour", name, until)
		}
	}
}

func TestTowersStayWithTheirReleaseIfTheLiveOneHasATableThatTheModelDoesNotRead(t *testing.T) {
	brands := Table{Name: "brands", Format: FP16, Dimension: 1}
	brandsOfV2 := Table{Name: "brands@v2", Format: FP16, Dimension: 1}
	for name, c := range map[string]struct {
		tables []Table
		moves  bool
	}{
		"only v2 has it":                {slices.Concat(towerTables, []Table{brandsOfV2}), false},
		"base has been retired as well": {slices.Concat(towerTables[2:], []Table{brandsOfV2}), false},
		"base has had it for some time": {slices.Concat(towerTables, []Table{brands, brandsOfV2}), true},
	} {
		towers, host := loadedTowers(t)
		host.change(func() { host.itemsOfV2 = 10 })
		view := *towers.reader.routes.Load()
		view.tables = c.tables
		view.releases = releases{confirmed: true, region: "here", all: []*freshetv1.Release{
			{Name: "base", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE},
			{Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE, LiveIn: []string{"here"}},
		}}
		towers.reader.routes.Store(&view)
		next, err := towers.Refresh(t.Context())
		if moved := next != nil && next.Reader().Release() == "v2"; moved != c.moves || errors.Is(err, ErrMisfit) == c.moves {
			t.Errorf("%s: the towers have moved: %v, with the error %v", name, moved, err)
		}
	}
}

func TestATableThatBothReleasesListIsNewIfOnlyTheLaterTowerWasTrainedWithIt(t *testing.T) {
	model, _ := towerModel.parse()
	trainedWith := func(record tower.Record) *Towers {
		return &Towers{reader: &Reader{}, model: model, listed: []string{"tower", "items", "brands"}, loaded: map[string]Tower{"tower": {record: record}}}
	}
	later := trainedWith(tower.Record{"items": {}, "brands": {}})
	if err := later.checkGainedTables(trainedWith(tower.Record{"items": {}})); !errors.Is(err, ErrMisfit) {
		t.Errorf("after a tower that was trained without it: got %v", err)
	}
	if err := errors.Join(later.checkGainedTables(later), later.checkGainedTables(trainedWith(nil))); err != nil {
		t.Errorf("after a tower that was trained with it, or was imported: got %v", err)
	}
}

func TestAHostThatIsBehindDoesNotShortenTheTowersValidityWhileAnotherIsNot(t *testing.T) {
	for _, version := range []uint64{5, 6} {
		towers, healthy := loadedTowers(t)
		others, lagging := loadedTowers(t)
		healthy.change(func() { healthy.version, healthy.tagged = version, version })
		lagging.change(func() { lagging.behind = 59 * time.Minute })
		both := slices.Concat(towers.reader.routes.Load().holders[0], others.reader.routes.Load().holders[0])
		towers.reader.routes.Store(&routes{tables: towerTables, holders: [][]*server{both}})
		for range 40 {
			next, err := towers.Refresh(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if got := next.loaded["tower"]; got.Version != version || time.Until(got.validity.until) < 30*time.Minute {
				t.Fatalf("version %d is good for %v, and one host has %d for an hour", got.Version, time.Until(got.validity.until), version)
			}
		}
	}
}

func TestAfterAnImportATableThatBothReleasesListIsNewIfOnlyTheLaterHasRows(t *testing.T) {
	for _, haveBrands := range [][]string{nil, {"v2"}, {"base", "v2"}} {
		towers, host := loadedTowers(t)
		host.change(func() { host.itemsOfV2, host.haveBrands = 10, haveBrands })
		view := *towers.reader.routes.Load()
		view.tables = slices.Concat(towerTables, brandTables)
		view.releases = releases{confirmed: true, region: "here", all: []*freshetv1.Release{
			{Name: "base", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE},
			{Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE, LiveIn: []string{"here"}},
		}}
		towers.reader.routes.Store(&view)
		next, err := towers.Refresh(t.Context())
		if stays := len(haveBrands) == 1; errors.Is(err, ErrMisfit) != stays || (next.Reader().Release() == "base") != stays {
			t.Errorf("with rows in %v: got release %s and %v", haveBrands, next.Reader().Release(), err)
		}
	}
}

func TestATableThatOnlyTheLaterImportFilledIsNewWhateverItsIDs(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		for _, imported := range [][]string{{"items"}, {"items", "brands@v2"}, {"items", "brands", "brands@v2"}} {
			towers, host := loadedTowers(t)
			host.change(func() { host.itemsOfV2 = 10 })
			view := *towers.reader.routes.Load()
			view.tables, view.imported = slices.Concat(towerTables, brandTables), imported
			towers.reader.routes.Store(&view)
			towers, err := towers.Refresh(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			switched := view
			switched.tables = slices.Clone(view.tables)
			for i, table := range switched.tables {
				switched.tables[i].Retired = isRetired && table.Release() == "base"
			}
			switched.releases = releases{confirmed: true, region: "here", all: []*freshetv1.Release{
				{Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE, LiveIn: []string{"here"}},
			}}
			towers.reader.routes.Store(&switched)
			if _, err = towers.Refresh(t.Context()); errors.Is(err, ErrMisfit) != (len(imported) == 2) {
				t.Errorf("with imports into %v, and base retired: %t, got %v", imported, isRetired, err)
			}
		}
	}
}

func TestAHostWithOlderWeightsDoesNotWinByALongerValidity(t *testing.T) {
	towers, cutOff := loadedTowers(t)
	others, healthy := loadedTowers(t)
	healthy.change(func() { healthy.version, healthy.tagged, healthy.behind = 6, 6, 59*time.Minute })
	cutOff.change(func() { cutOff.tagged = 6 })
	both := slices.Concat(towers.reader.routes.Load().holders[0], others.reader.routes.Load().holders[0])
	towers.reader.routes.Store(&routes{tables: towerTables, holders: [][]*server{both}})
	for range 100 {
		next, err := towers.Refresh(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if weightOf(next) == 6 {
			return
		}
	}
	t.Error("no refresh took the weights of the host that has the lower bound")
}

func TestTowersLeaveARetiredImportWhoseModelTheyReadInPart(t *testing.T) {
	towers, host := loadedTowers(t)
	host.change(func() { host.itemsOfV2, host.haveBrands = 10, []string{"v2"} })
	towers.listed = append(towers.listed, "brands")
	view := *towers.reader.routes.Load()
	view.tables = slices.Concat(towerTables, brandTables)
	for i, table := range view.tables {
		view.tables[i].Retired = table.Release() == "base"
	}
	view.releases = releases{confirmed: true, region: "here", all: []*freshetv1.Release{
		{Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_COMPLETE, LiveIn: []string{"here"}},
	}}
	towers.reader.routes.Store(&view)
	if next, err := towers.Refresh(t.Context()); err != nil || next.Reader().Release() != "v2" {
		t.Errorf("the towers did not move to v2: %v", err)
	}
}
