package server

import (
	"cmp"
	"fmt"

	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// openRunRecord returns the node's run record, and what closes it. A node does without one unless a folder was asked for.
func openRunRecord(config Config) (runrecord.Record, func() error, error) {
	file, err := runrecord.Open(cmp.Or(config.RunDir, runrecord.DefaultDir()), config.Dir)
	switch {
	case err == nil:
		return file, file.Close, nil
	case config.RunDir != "":
		return nil, nil, fmt.Errorf("--run-dir: %w", err)
	}
	config.Logger.Info("there is nowhere to keep a run record, so a crash beside a dead node will need an operator; see --run-dir", "error", err)
	return nil, func() error { return nil }, nil
}
