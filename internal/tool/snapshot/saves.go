package snapshot

// A folder may hold parts of two saves, or of one that has not finished. No file says which save it belongs to,
// so this file looks for the signs, and does so however the files were named.

import (
	"cmp"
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
		if err := cmp.Or(checkListedLast(list, sources), checkNoOpenUpload(list, sources)); err != nil {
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

// checkListedLast relies on a save writing its index or .metadata last. A file that is newer may be of a later save that has stopped.
// A copy can leave the very same times, so only the operator can tell.
func checkListedLast(list string, sources []*source) error {
	listed, err := paths.Modified(list)
	if err != nil || len(sources) == 0 {
		return err
	}
	if last := slices.MaxFunc(sources, byTime); last.first.Modified.Sub(listed) > timeGrain {
		return fmt.Errorf("%s was written after %s, so a later save into this folder may not have finished: import a whole save. "+
			"If the files are a copy of one, which gave them new times, add --ignore-times", last.path, list)
	}
	return nil
}

// checkNoOpenUpload covers the shards whose time is that of their first byte. One of those may be of a save that overlapped
// the listed one, and have replaced its shard afterwards. Until that save has replaced all, it shows by its other uploads.
func checkNoOpenUpload(list string, sources []*source) error {
	if !slices.ContainsFunc(sources, func(s *source) bool { return s.first.IsDatedFromItsStart() }) {
		return nil
	}
	open, err := paths.OpenUploads(paths.Dir(list))
	if err != nil {
		return fmt.Errorf("cannot tell whether another save is writing over %s: allow s3:ListBucketMultipartUploads, or add --ignore-times if none is: %w", list, err)
	}
	for _, s := range sources {
		if slices.Contains(open, paths.Clean(s.path)) {
			return fmt.Errorf("an upload of %s has not finished, so another save may have replaced some of the files of %s: import a whole save. "+
				"If that upload is left from before this save, abort it, or add --ignore-times", s.path, list)
		}
	}
	return nil
}

func byTime(a, b *source) int { return a.first.Modified.Compare(b.first.Modified) }
