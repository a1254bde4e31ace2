// Package sample has a test for each way in which a test can end.
package sample

import (
	"fmt"
	"syscall"
	"testing"
)

func TestPasses(t *testing.T)       {}
func TestFails(t *testing.T)        { t.Error("the wrong answer") }
func TestExitsQuietly(t *testing.T) { syscall.Exit(0) }
func TestListedSkip(t *testing.T)   { t.Skip() }
func TestNewSkip(t *testing.T)      { t.Run("inside", func(t *testing.T) { t.Skip() }) }

func TestCrashes(t *testing.T) {
	go panic("in the background")
	select {}
}

func Example() {
	fmt.Println(1)
	// Output: 1
}
