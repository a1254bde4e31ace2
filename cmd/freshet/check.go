package main

import (
	"fmt"

	"github.com/larkfeed/freshet/internal/node/config"
)

type checkCommand struct {
	File    string `arg:"" help:"The configuration to check."`
	Running string `placeholder:"FILE" help:"Also check that nodes running with this configuration can take the new one without a restart."`
}

func (c *checkCommand) Run() error {
	next, err := config.Load(c.File)
	if err != nil {
		return err
	}
	if c.Running != "" {
		running, err := config.Load(c.Running)
		if err != nil {
			return err
		}
		if err := running.CanBecome(next); err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
	}
	fmt.Printf("%s is valid: cluster %s\n", c.File, next.Fingerprint())
	for _, advice := range next.Advice() {
		fmt.Println("Note:", advice)
	}
	return nil
}
