//go:build clients

package clients

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTypeScript(t *testing.T) {
	source, err := filepath.Abs("../../clients/typescript")
	check(t, err)
	dir := t.TempDir()
	output(t, command(t, source, "npm", "pack", "--silent", "--pack-destination", dir))
	packed, err := filepath.Glob(filepath.Join(dir, "*.tgz"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type":"module"}`), 0o644))
	output(t, command(t, dir, "npm", "install", "--offline", "--no-audit", "--no-fund", packed[0]))

	// The programs are checked against the types in the package.
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(source, "test"))))
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(source, "examples"))))
	output(t, command(t, dir, filepath.Join(source, "node_modules/.bin/tsc"), "--strict", "--target", "es2022", "--module", "nodenext",
		"--typeRoots", filepath.Join(source, "node_modules/@types"), "client.test.ts", "transact.test.ts", "model.test.ts", "draft.test.ts", "driver.ts", "ledger.ts"))
	language{
		dir: dir, tests: []string{"node", "--test", "client.test.js"},
		transactTests: []string{"node", "--test", "transact.test.js", "model.test.js"}, draftTests: []string{"node", "--test", "draft.test.js"},
		example: []string{"node", "ledger.js"}, driver: []string{"node", "driver.js"},
	}.run(t)
}
