// Package namefile keeps the addresses of a node's peers in its folder, so that it can start while no name server answers.
//
// Only the machine that wrote the file reads it. A restore drill runs a copy of the folder, with the live cluster's id,
// where the same names stand for other machines or for none. The old answers would join it to the live cluster.
package namefile

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	fileName  = "names"
	lookEvery = 2 * time.Second
)

// Recall hands the last run's answers to package reach. A file that cannot be read is done without.
func Recall(folder disk.FS) { reach.Recall(read(folder, thisMachine())) }

// Keep saves the answers whenever they change, until ctx ends. The caller owns the folder.
// A node that is given no names writes nothing.
func Keep(ctx context.Context, folder disk.FS) {
	var saved reach.Answers
	for range clock.Ticks(ctx, lookEvery) {
		answers := reach.LastAnswers()
		if !maps.EqualFunc(answers, saved, slices.Equal) && write(disk.WhileSigned(folder), thisMachine(), answers) == nil {
			saved = answers
		}
	}
}

func read(folder disk.FS, machine string) (answers reach.Answers) {
	if checkpoint.Read(folder, fileName, machine, func(r io.Reader) error { return json.NewDecoder(r).Decode(&answers) }) != nil {
		return nil
	}
	return answers
}

func write(folder disk.FS, machine string, answers reach.Answers) error {
	return checkpoint.Write(folder, fileName, machine, func(w io.Writer) error { return json.NewEncoder(w).Encode(answers) })
}

// thisMachine returns the machine's name and addresses. Neither is enough alone: pods of two
// namespaces have the same name, and containers on two machines the same address.
func thisMachine() string {
	name, _ := os.Hostname()
	assigned, _ := net.InterfaceAddrs()
	var addresses []string
	for _, address := range assigned {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			addresses = append(addresses, network.IP.String())
		}
	}
	slices.Sort(addresses)
	return fmt.Sprint(name, addresses)
}
