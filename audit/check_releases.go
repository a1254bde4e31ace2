//go:build linux

package main

import "slices"

// checkMixing holds each row of a request to the release that was asked for. A release other
// than the base has every row, so "not found" shows a host that answered from a part of one.
func (v *findings) checkMixing() {
	for _, request := range v.Requests {
		for _, s := range request.Rows {
			source := baseRelease // Only that has rows which change, or are absent.
			for _, release := range v.Releases {
				if release.Hashes[s.Row] == s.Hash {
					source = release.Name
				}
			}
			if source != request.Release {
				v.breach("mixed", "%s asked for release %s, and at %s got %v for %s, which only %s can have",
					request.Ranker, request.Release, seconds(request.Got), s, v.name(s.Row), source)
			}
		}
	}
}

// checkSwitches checks that the live release follows the promotions in their order, and none before it was given. It may skip some.
func (v *findings) checkSwitches() {
	ahead := append([]Promotion{{Release: baseRelease}}, v.Promotions...)
	for _, request := range v.Requests {
		if !request.Live {
			continue
		}
		i := slices.IndexFunc(ahead, func(p Promotion) bool { return p.Release == request.Release && p.Began <= request.Got })
		if i < 0 {
			v.breach("switch", "%s took %s for live at %s, but it had not been promoted since %s was, at %s",
				request.Ranker, request.Release, seconds(request.Got), ahead[0].Release, seconds(ahead[0].Began))
			continue
		}
		ahead = ahead[i:]
	}
}
