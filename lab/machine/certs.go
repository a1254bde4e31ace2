package machine

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/larkfeed/freshet/lab/cluster"
)

// TLS holds the flags that say whether a run on separate machines has TLS.
type TLS struct {
	Certs cluster.Certs `required:"" xor:"tls" placeholder:"FOLDER" help:"A copy of the folder that 'freshet-lab certs' made for the run."`
	// NoTLS saves about a fifth of a small lookup's CPU. It is off by default because
	// real clusters pay that. Turn it on to measure what TLS costs. See journal/tls-within-the-budget.md.
	NoTLS bool `required:"" xor:"tls" name:"no-tls" help:"Do without TLS."`
}

// MakeCerts is the command that makes a run's certificates, before its machines are known.
type MakeCerts struct {
	Scenario string        `arg:"" help:"A name from 'freshet-lab list', or the path of a file."`
	Freshet  string        `required:"" type:"existingfile" placeholder:"PATH" help:"The freshet program."`
	Certs    cluster.Certs `required:"" placeholder:"FOLDER" help:"Where they go. Copy it to every machine."`
	Overrides
}

// Run writes a configuration with the scenario's names. No certificate has an address, so any will do.
func (m *MakeCerts) Run(ctx context.Context) error {
	s, err := m.LoadScenario(m.Scenario)
	if err != nil {
		return err
	}
	laws, err := s.LoadWorkload()
	if err != nil {
		return err
	}
	config := cluster.Config{Setting: s.Setting, Tables: cluster.Tables(laws, s.Precision), Roster: cluster.Unplaced(s.Setting)}
	scratch, err := os.MkdirTemp("", "freshet-lab-")
	if err != nil {
		return err
	}
	path := filepath.Join(scratch, "freshet.yaml")
	err = config.Write(path)
	if err == nil {
		err = m.Certs.Make(ctx, m.Freshet, path)
	}
	return errors.Join(err, os.RemoveAll(scratch))
}
