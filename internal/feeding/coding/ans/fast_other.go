//go:build !amd64 || purego

package ans

import "github.com/larkfeed/freshet/internal/feeding/coding/bitstack"

// Without assembly, plain Go does all of the work.

func fastCount(int) int { return 0 }

func (s *State) encodeFast(*Tables, []uint32, []int32, []bitstack.Field) bool { return false }

func (s *State) decodeFast(*bitstack.Reader, *Tables, []uint32, []int32) (int, int32) { return 0, 0 }

func vectorCount(_, _ int) int { return 0 }

func (l *Lanes) encodeFast(*Tables, []uint32, []int32, *Scratch) (int, uint32, suspects) {
	return 0, stateBits, 0
}

func (l *Lanes) decodeFast(*bitstack.Reader, *Tables, []uint32, []int32) suspects { return 0 }
