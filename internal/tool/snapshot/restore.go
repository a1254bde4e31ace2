package snapshot

// A new cluster serves each model's first release, whichever release the old cluster served. So an export records
// the live releases, and an import into a new cluster switches to them, or fails and says what is left to do.
//
// Invariant: an import moves no region off rows that it has not brought itself, and none in the cluster that made the export.
//
// Invariant: a release that a restore is to leave stays open from before its first row until after the switch. So if the restore
// is killed, hosts refuse that release, and answer neither "not found" nor with the model from before the old cluster's last switch.
// A salvage leaves the switch to the operator, so there the release stays open until a run that follows the switch.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// switchPatience is how long a restore waits for the regions to get their rows, and silencePatience how long for one that does not report.
	switchPatience, silencePatience = 30 * time.Minute, 30 * time.Second
	pollSwitchEvery                 = 500 * time.Millisecond
)

// releaseSource is a Source that knows which releases are live.
type releaseSource interface {
	ConfirmedReleases(context.Context) ([]*freshetv1.Release, error)
}

// liveReleases returns what a manifest records. It is empty for a cluster that has no releases, and if the live ones are not known for certain.
func (e Export) liveReleases(ctx context.Context) (map[string][]string, error) {
	if folders, isSalvage := e.Origin.(salvagedSource); isSalvage {
		live := liveIn(folders.Catalog())
		if e.Salvage != nil && folders.Export().mayKnowLaterSwitch(e.Salvage, live) {
			return nil, nil
		}
		return live, nil
	}
	origin, knows := e.Origin.(releaseSource)
	if !knows || e.hasSwitchedSinceItsTime() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	releases, err := origin.ConfirmedReleases(ctx)
	live := map[string][]string{}
	for _, release := range releases {
		if len(release.LiveIn) > 0 {
			live[release.Name] = release.LiveIn
		}
	}
	return live, err
}

// mayKnowLaterSwitch reports whether an export has other releases as live than a salvage's folders, or in other regions, and is newer than some of their rows.
func (e *Exported) mayKnowLaterSwitch(salvage *Salvage, live map[string][]string) bool {
	if e == nil {
		return false
	}
	isNewer := func(piece Piece) bool {
		return row.Version(piece.Last) > salvage.partitionOf(slice{client.Table{Name: piece.Table}, piece.partition}).Frontier()
	}
	isOther := func(release string) bool {
		return !slices.Equal(slices.Sorted(slices.Values(live[release])), slices.Sorted(slices.Values(e.manifest.Live[release])))
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(e.manifest.Live)), isOther) && slices.ContainsFunc(e.manifest.Pieces, isNewer)
}

func liveIn(known *catalog.Catalog) map[string][]string {
	if !known.HasReleases() {
		return nil
	}
	live := map[string][]string{}
	for _, model := range known.ModelNames() {
		for _, region := range known.Regions() {
			if name := known.SwitchOf(model, region).Live; name != "" {
				live[name] = append(live[name], region)
			}
		}
	}
	return live
}

// restoration has what decides the switches that follow an import.
type restoration struct {
	manifest *Manifest
	// imported has the tables that got the export's rows of the same name.
	imported map[string]bool
	// releases are the cluster's.
	releases []*freshetv1.Release
	// isEmpty reports whether the cluster has no rows of a release, now that the import has ended.
	isEmpty func(release string) (bool, error)
	// wasRefused has the releases with a table that hosts refused when the import began, as after a restore that was killed.
	wasRefused map[string]bool
}

// mayLeave reports whether the export decides what follows a release in the regions that serve it.
func (r restoration) mayLeave(served *freshetv1.Release) (bool, error) {
	candidates := r.candidatesBeside(served)
	isOther := func(other *freshetv1.Release) bool { return other != served && r.isImported(other.Name) }
	if len(served.LiveIn) == 0 || !slices.ContainsFunc(candidates, isOther) {
		return false, nil
	}
	// A release that is complete here has been an operator's to promote, so this import only takes rows back.
	isNew := func(other *freshetv1.Release) bool {
		return isOther(other) && other.State == freshetv1.ReleaseState_RELEASE_STATE_LOADING
	}
	if len(r.manifest.Live) > 0 && r.isImported(served.Name) && (r.wasRefused[served.Name] || slices.ContainsFunc(candidates, isNew)) {
		return true, nil
	}
	return r.isEmpty(served.Name)
}

// isLeaving reports whether some region that serves a release is to switch, or the export does not show that it may stay.
// An empty first release that an earlier run has left open counts too, if the regions have switched since.
func (r restoration) isLeaving(served *freshetv1.Release) (bool, error) {
	if isFirstRelease(served) && len(served.LiveIn) == 0 && r.wasRefused[served.Name] {
		return r.isEmpty(served.Name)
	}
	mayLeave, err := r.mayLeave(served)
	return mayLeave && slices.ContainsFunc(served.LiveIn, func(region string) bool {
		wanted, _ := r.choose(r.candidatesBeside(served), region) // plan reports the error, once the rows are in
		return wanted != served.Name
	}), err
}

// plan returns, for each release that is to go live, its regions.
func (r restoration) plan() (map[string][]string, error) {
	switches := map[string][]string{}
	var unchosen []error
	for _, served := range r.releases {
		mayLeave, err := r.mayLeave(served)
		if err != nil {
			return nil, err
		}
		if !mayLeave {
			continue
		}
		for _, region := range served.LiveIn {
			wanted, err := r.choose(r.candidatesBeside(served), region)
			if err != nil {
				unchosen = append(unchosen, fmt.Errorf("%w, and then run this command again", err))
				break
			}
			if wanted != served.Name {
				switches[wanted] = append(switches[wanted], region)
			}
		}
	}
	return switches, errors.Join(unchosen...)
}

// candidatesBeside lists the releases of one model that the export has as live. If it does not say, any with rows may have been.
func (r restoration) candidatesBeside(served *freshetv1.Release) []*freshetv1.Release {
	ofModel := slices.DeleteFunc(slices.Clone(r.releases), func(other *freshetv1.Release) bool { return other.Model != served.Model })
	// An export by 4783cbfe may name one that it has nothing of: one that was created after its time, or was retired while it ran.
	isNamed := func(release *freshetv1.Release) bool {
		isRead := func(piece Piece) bool {
			return catalog.ReleaseOf(piece.Table) == release.Name && (piece.Rows > 0 || piece.Release != "")
		}
		return r.manifest.Live[release.Name] != nil && (r.manifest.AllTables != nil || r.manifest.Salvage != nil || slices.ContainsFunc(r.manifest.Pieces, isRead))
	}
	if slices.ContainsFunc(ofModel, isNamed) {
		return slices.DeleteFunc(ofModel, func(other *freshetv1.Release) bool { return r.manifest.Live[other.Name] == nil })
	}
	return slices.DeleteFunc(ofModel, func(other *freshetv1.Release) bool { return len(r.piecesOf(other.Name)) == 0 })
}

// choose returns what the old cluster served in a region of that name, or else in all.
func (r restoration) choose(candidates []*freshetv1.Release, region string) (string, error) {
	var names []string
	for _, release := range candidates {
		names = append(names, release.Name)
	}
	at := slices.IndexFunc(names, func(name string) bool { return len(names) == 1 || slices.Contains(r.manifest.Live[name], region) })
	if at < 0 {
		return "", fmt.Errorf("the export does not say which of the releases %s is for %s: choose one, and run %s",
			strings.Join(names, ", "), region, switchCommands("RELEASE", nil))
	}
	name := names[at]
	isPart := func(piece Piece) bool { return piece.Release != wasComplete }
	if !slices.Contains(candidates[at].LiveIn, region) && (!r.isImported(name) || r.manifest.leavesOutTableOf(name) || slices.ContainsFunc(r.piecesOf(name), isPart)) {
		return "", fmt.Errorf("the files do not show that they have all of release %s: if they have, or once you have imported the rest, run %s", name, r.commandsToServe(candidates[at]))
	}
	return name, nil
}

// piecesOf returns those of a release that have rows, of tables that were in use.
func (r restoration) piecesOf(release string) []Piece {
	return slices.DeleteFunc(slices.Clone(r.manifest.Pieces), func(piece Piece) bool {
		return piece.Rows == 0 || slices.Contains(r.manifest.Retired, piece.Table) || client.Table{Name: piece.Table}.Release() != release
	})
}

// isImported reports whether the export has rows of a release, and the import has taken all of them.
func (r restoration) isImported(release string) bool {
	pieces := r.piecesOf(release)
	return len(pieces) > 0 && !slices.ContainsFunc(pieces, func(piece Piece) bool { return !r.imported[piece.Table] })
}

// commandsToServe returns those that make a release live where the old cluster served it, so that a canary stays one.
func (r restoration) commandsToServe(release *freshetv1.Release) string {
	candidates := r.candidatesBeside(release)
	if r.manifest.Live[release.Name] == nil || len(candidates) < 2 {
		return switchCommands(release.Name, nil)
	}
	regions := slices.DeleteFunc(slices.Clone(r.manifest.Live[release.Name]), func(region string) bool {
		return !slices.ContainsFunc(r.releases, func(other *freshetv1.Release) bool { return slices.Contains(other.LiveIn, region) })
	})
	if len(regions) == 0 {
		regions = []string{"REGION"} // the regions have other names now
	}
	return switchCommands(release.Name, regions)
}

// switchCommands takes no regions for all.
func switchCommands(release string, regions []string) string {
	promote := "freshet release promote " + release + " --when-ready"
	for _, region := range regions {
		promote += " --region " + region
	}
	return fmt.Sprintf("`freshet release complete %s` and `%s`", release, promote)
}

func (m *importer) restoration(ctx context.Context, files *contents) (restoration, error) {
	r := restoration{manifest: files.manifest, imported: map[string]bool{}, wasRefused: m.wasRefused}
	for _, s := range files.sources {
		for _, b := range s.blocks {
			r.imported[b.table.Name] = r.imported[b.table.Name] || s.listed.Table == b.table.Name
		}
	}
	r.isEmpty = func(release string) (bool, error) { return m.hasNoRows(ctx, release) }
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var err error
	r.releases, err = m.Origin.ConfirmedReleases(asking)
	return r, err
}

func (m *importer) maySwitch(files *contents) bool {
	return files.whole && files.ofAnotherCluster && !m.DryRun
}

// isRestore reports whether the import fills a cluster from another's export or salvage.
func (m *importer) isRestore(files *contents) bool {
	return m.maySwitch(files) || files.salvage != nil && m.isForeign(files.salvage) && !m.DryRun && !m.Redelete
}

// awaitsOperator reports whether a table is of a release that some region has yet to leave, and the import makes no switch itself.
func (m *importer) awaitsOperator(files *contents, table string) bool {
	return !m.maySwitch(files) && slices.Contains(m.leaving, table) && m.wasLive[catalog.ReleaseOf(table)]
}

// findLeavingTables comes before a restore's first row, and lists the tables whose receipts must wait for its switches.
func (m *importer) findLeavingTables(ctx context.Context, files *contents) error {
	if !m.isRestore(files) {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	receipts, err := m.Origin.Receipts(asking, time.Time{})
	if err != nil {
		return err
	}
	m.wasRefused, m.wasLive = map[string]bool{}, map[string]bool{}
	for table, receipt := range receipts {
		if receipt.GetState() == freshetv1.Receipt_STATE_FIRST_LOAD {
			m.wasRefused[catalog.ReleaseOf(table)] = true
		}
	}
	r, err := m.restoration(ctx, files)
	if err != nil {
		return err
	}
	r.isEmpty = func(release string) (bool, error) { // as it will be at the import's end
		if r.hasAnyOf(release) {
			return false, nil
		}
		return m.hasNoRows(ctx, release)
	}
	for _, release := range r.releases {
		m.wasLive[release.Name] = len(release.LiveIn) > 0
		isLeaving, err := r.isLeaving(release)
		if err != nil {
			return err
		}
		for _, table := range m.Origin.Tables() {
			if isLeaving && table.Release() == release.Name && !table.Retired {
				m.leaving = append(m.leaving, table.Name)
			}
		}
	}
	return nil
}

// restoreSwitches ends an import of another cluster's export. It returns once each region serves what the export says.
func (m *importer) restoreSwitches(ctx context.Context, files *contents) error {
	if !m.maySwitch(files) {
		return nil
	}
	r, err := m.restoration(ctx, files)
	if err != nil {
		return err
	}
	switches, err := r.plan()
	if err != nil {
		return err
	}
	releases := slices.Sorted(maps.Keys(switches))
	for _, release := range releases {
		if err := m.requestSwitch(ctx, files.manifest, release, switches[release]); err != nil {
			return fmt.Errorf("%w; to serve release %s, run %s", err, release, switchCommands(release, switches[release]))
		}
	}
	for _, release := range releases {
		m.note("the export was serving release "+release+", so the import waits until it is live in", switches[release])
		if err := m.awaitSwitch(ctx, release, switches[release]); err != nil {
			return fmt.Errorf("%w; each region switches to release %s by itself once it is ready: see `freshet release list`, "+
				"and then run the command again, to close the release that they have left", err, release)
		}
		for i, o := range m.outcomes {
			m.outcomes[i].Switched = o.Switched || m.Origin.ModelOf(client.Table{Name: o.Table}.Release()) == m.Origin.ModelOf(release)
		}
	}
	return nil
}

func (m *importer) hasNoRows(ctx context.Context, release string) (bool, error) {
	tables := slices.DeleteFunc(m.Origin.Tables(), func(table client.Table) bool { return table.Release() != release })
	err := eachSlice(ctx, tables, m.ids.partitions, m.checkEmpty)
	if errors.Is(err, errHasRows) {
		return false, nil
	}
	return err == nil, err
}

// requestSwitch promotes before it completes. An interrupted import then leaves the release loading, so that the next run takes it up again.
func (m *importer) requestSwitch(ctx context.Context, manifest *Manifest, release string, regions []string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := m.Origin.PromoteRelease(ctx, &freshetv1.PromoteReleaseRequest{Name: release, Regions: regions, WhenReady: true}); err != nil {
		return err
	}
	receipts, err := m.Origin.Receipts(ctx, time.Time{})
	if err != nil {
		return err
	}
	return m.Origin.CompleteRelease(ctx, &freshetv1.CompleteReleaseRequest{Name: release, Force: manifest.vouchesForEmptyTables(release, receipts)})
}

// vouchesForEmptyTables reports whether the export is the only word that the completion of a release needs: some of its tables
// were empty when it was served, the export has all the others too, and none is open.
func (m *Manifest) vouchesForEmptyTables(release string, receipts map[string]*freshetv1.Receipt) (hasEmpty bool) {
	for table, receipt := range receipts {
		if catalog.ReleaseOf(table) != release {
			continue
		}
		if !slices.Contains(m.Tables, table) || receipt.GetReason() != "" {
			return false
		}
		hasEmpty = hasEmpty || m.listsAsEmpty(table)
	}
	return hasEmpty && len(m.Live[release]) > 0
}

func (m *importer) awaitSwitch(ctx context.Context, release string, regions []string) error {
	began := clock.Now()
	for heard := began; clock.Sleep(ctx, pollSwitchEvery); {
		waiting, silent := m.regionsWithout(ctx, release, regions)
		if len(silent) == 0 {
			heard = clock.Now()
		}
		switch now := clock.Now(); {
		case len(waiting) == 0:
			return nil
		case now-heard > silencePatience:
			return fmt.Errorf("nothing is heard of %s", strings.Join(silent, ", "))
		case now-began > switchPatience:
			return fmt.Errorf("after %v it is still not live in %s", switchPatience, strings.Join(waiting, ", "))
		}
	}
	return ctx.Err()
}

// regionsWithout returns those of some regions in which a release is not live yet, and those of them that do not report.
func (m *importer) regionsWithout(ctx context.Context, release string, regions []string) (waiting, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, silencePatience)
	defer cancel()
	state, _ := m.Origin.Status(ctx) // with no answer, every region is silent
	byRegion := map[string]*freshetv1.RegionRelease{}
	for _, listed := range state.GetReleases() {
		for _, there := range listed.Regions {
			if listed.Name == release {
				byRegion[there.Region] = there
			}
		}
	}
	for _, region := range regions {
		if there := byRegion[region]; !there.GetLive() {
			waiting = append(waiting, region)
			if there == nil || there.Silent {
				silent = append(silent, region)
			}
		}
	}
	return waiting, silent
}
