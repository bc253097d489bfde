package devcluster

import (
	"os/exec"
	"testing"
)

func TestAPausedProcessIsSeenToStandStill(t *testing.T) {
	p := &process{cmd: exec.CommandContext(t.Context(), "sleep", "600")}
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = p.cmd.Process.Kill(), p.cmd.Wait() }()
	if !runs(p.cmd.Process.Pid) {
		t.Fatal("it does not run at first")
	}
	if p.pause(); runs(p.cmd.Process.Pid) {
		t.Error("it runs after the pause")
	}
}
