package server

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
)

// A hypervisor may give a machine a generation id, which it changes when it starts the machine from a snapshot.
// Linux does not show the id. It reseeds its random numbers, and says so in the kernel's log.
const (
	// Devices are named in one way by ACPI and in another by a device tree, but only they have a driver.
	generationDevices = "sys/bus/*/drivers/vmgenid/*/driver"
	kernelLog         = "/dev/kmsg"
	newGeneration     = "crng reseeded due to virtual machine fork"
)

func hasGeneration(root string) bool {
	devices, _ := filepath.Glob(filepath.Join(root, generationDevices)) // it fails only on a bad pattern
	return len(devices) > 0
}

// watchGeneration calls changed whenever the machine's generation id changes, until stop is called.
func watchGeneration(logger *slog.Logger, changed func(evidence string)) (stop func()) {
	if !hasGeneration("/") {
		return func() {}
	}
	log, err := os.Open(kernelLog)
	if err == nil {
		if _, err = log.Seek(0, io.SeekEnd); err != nil {
			_ = log.Close() // nothing was written
		}
	}
	if err != nil {
		logger.Info("cannot read the kernel's log, so only neighbours can show that this machine has been reverted", "error", err)
		return func() {}
	}
	go func() {
		// Each read gives one record. EPIPE says that some were overwritten first.
		for record := make([]byte, 8<<10); ; {
			n, err := log.Read(record)
			if bytes.Contains(record[:n], []byte(newGeneration)) {
				changed("the machine's generation id has changed")
			} else if err != nil && !errors.Is(err, syscall.EPIPE) {
				return
			}
		}
	}()
	return func() { _ = log.Close() }
}
