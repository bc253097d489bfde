package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// The layout is that of sysfs, in which a driver's folder links to its devices, and each of those back to it.
func TestGenerationDeviceIsFoundUnderAnyName(t *testing.T) {
	for _, name := range []string{"VMGENCTR:00", "7fe00000.vmgenid", ""} {
		root := t.TempDir()
		driver, module := filepath.Join(root, "sys/bus/platform/drivers/vmgenid"), filepath.Join(root, "sys/module/vmgenid")
		err := errors.Join(os.MkdirAll(driver, 0o700), os.MkdirAll(filepath.Join(module, "drivers"), 0o700),
			os.Symlink(module, filepath.Join(driver, "module")), os.WriteFile(filepath.Join(driver, "bind"), nil, 0o600))
		if device := filepath.Join(root, "sys/devices/platform", name); name != "" {
			err = errors.Join(err, os.MkdirAll(device, 0o700), os.Symlink(device, filepath.Join(driver, name)), os.Symlink(driver, filepath.Join(device, "driver")))
		}
		if err != nil {
			t.Fatal(err)
		}
		if found := hasGeneration(root); found != (name != "") {
			t.Errorf("with the device %q, found is %v", name, found)
		}
	}
}
