package snapshot

// A folder may hold parts of two saves, or of one that has not finished. No file says which save it belongs to,
// so this file looks for the signs, and does so however the files were named.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/tool/distcp"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// timeGrain is how coarsely a file system or a store may record when a file was written.
const timeGrain = time.Second

// mostSlowdown is how many times as slowly as its earlier files a copy may write the next, and still be taken for one copy.
const mostSlowdown = 4

var (
	// partialName matches what download tools call a file, or put beside it, until they have all of it. It captures the file's name.
	partialName = regexp.MustCompile(`(?i)^(.*\.(?:safetensors|distcp|metadata))[._]+(?:part|partial|incomplete|crdownload|download|aria2|st|gstmp|tmp)$`)
	// rankMetadataName matches what each rank writes in place of .metadata, under use_collectives=False.
	rankMetadataName = regexp.MustCompile(`^__\d+\.metadata$`)
	// trainerStateName matches the pickles that trainers save after a model, and that hold none of its weights.
	trainerStateName = regexp.MustCompile(`(?i)optim|sched|scaler|sampler|rng|random|args|dataloader|dl_state`)
)

// checkFinished refuses files that a copy or a save is still writing.
func (f *fileSet) checkFinished() error {
	read := f.read()
	for folder, names := range f.folders {
		for _, name := range names {
			if match := partialName.FindStringSubmatch(name); match != nil && read[paths.Join(folder, match[1])] {
				return unfinishedError(paths.Join(folder, name))
			}
			if rankMetadataName.MatchString(name) && read[paths.Join(folder, distcp.MetadataName)] {
				return fmt.Errorf("%s is from a save with use_collectives=False, and %s from another save: save into an empty folder",
					paths.Join(folder, name), distcp.MetadataName)
			}
		}
	}
	return nil
}

func unfinishedError(path string) error {
	return fmt.Errorf("%s is from a copy or a save that has not finished: finish it, or remove that file. If `freshet export` left it, run the export again", path)
}

// checkTimes refuses files whose times show a later save. A copy can upset those, so Import.IgnoreTimes skips it.
func (f *fileSet) checkTimes() error {
	for list, sources := range f.lists {
		if err := checkListedLast(list, sources); err != nil {
			return err
		}
	}
	for _, path := range f.passedOver() {
		if name := filepath.Base(path); f.manifest != nil || len(f.sources) == 0 || !pickleName.MatchString(name) || trainerStateName.MatchString(name) {
			continue
		}
		written, err := paths.Modified(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if last := slices.MaxFunc(f.sources, byTime); written.Sub(last.first.Modified) > timeGrain {
			return fmt.Errorf("%s is newer than %s, so it may be a later save: %s. If it is not, add --ignore-times", path, last.path, pickleRemedy)
		}
	}
	return nil
}

// checkListedLast relies on a save writing its index or .metadata last. If only some of the files are newer than that, a later
// save has replaced those and then stopped. If all are, they may be of a copy that began with the list, and then came at one pace.
func checkListedLast(list string, sources []*source) error {
	listed, err := paths.Modified(list)
	if err != nil || len(sources) == 0 {
		return err
	}
	const remedy = "so a later save into this folder has not finished: import a whole save. " +
		"If the files are a copy of one, which gave them new times, add --ignore-times"
	sorted := slices.SortedFunc(slices.Values(sources), byTime)
	first, last := sorted[0], sorted[len(sorted)-1]
	if last.first.Modified.Sub(listed) <= timeGrain {
		return nil
	}
	if !first.first.Modified.After(listed) {
		return fmt.Errorf("%s was written after %s, and %s before it, "+remedy, last.path, list, first.path)
	}
	var copied int64
	for i, next := range sorted[1:] {
		before := sorted[i].first
		copied += before.Size
		atThatPace := before.Modified.Sub(listed).Seconds() * float64(next.first.Size) / float64(copied)
		if pause := next.first.Modified.Sub(before.Modified); (pause - timeGrain).Seconds() > mostSlowdown*atThatPace {
			return fmt.Errorf("%s was written %v after %s, and both after %s, "+remedy, next.path, pause.Round(time.Second), sorted[i].path, list)
		}
	}
	return nil
}

func byTime(a, b *source) int { return a.first.Modified.Compare(b.first.Modified) }
