package recovery

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// sources says, for each constant that names a kind of the meta range's records, why a rebuilt range does not take a lost one for absent.
// Either one of Listings shows the kind to an operator, or nothing rests on its lost changes.
// The tests of recoveries in cluster/node check that, and docs/lost-ranges.md tells the operator.
var sources = map[string]string{
	"ebb users":    `meta.userPrefix`,
	"ebb settings": `meta.settingsKey meta.doubtsKey meta.unrestoredPrefix`,
	"ebb pin":      `meta.pinPrefix`,
	"ebb freeze":   `freeze.BackedUp`,
	"ebb check":    `check.BackedUp`,
	"ebb feeds":    `meta.feedPrefix`,
	"ebb backup":   `backup.usedPrefix backup.jobPrefix`,
	"ebb erasures": `meta.erasedKey meta.erasurePrefix`,
	"ebb rewinds":  `rewind.jobPrefix rewind.spansPrefix rewind.listRecordPrefix rewind.listPiecePrefix`,
	"ebb nodes":    `meta.nodePrefix`,
	"ebb audit":    `meta.auditEntryPrefix meta.auditCallPrefix`,

	"a request that may have had one is refused":       `rewind.tokenPrefix`,
	"it only grows, and takes all that any source has": `meta.epochKey meta.horizonKey meta.nextRangeKey meta.skippedKey rewind.lastIDKey`,
	"the recovery, which writes it anew":               `meta.recoveryPrefix rewind.lostTokensKey rewind.lostRepairsKey check.unconfirmedKey backup.unconfirmedKey meta.forgottenKey meta.abandonedKey meta.seededByKey meta.beganKey meta.pacedKey`,
	"nobody: its work is done again, or its user is told that it has gone": `backup.checkpointPrefix backup.restorePrefix backup.beats backup.holdPrefix backup.expiredPrefix
		meta.hidingWaitsKey meta.purgingWaitsKey meta.confirmedKey meta.tickedKey meta.restoreKey meta.receiptPrefix meta.receiptFloorKey
		rewind.beats rewind.priorityPrefix rewind.ticketPrefix node.formTicketPrefix rewind.lastPiecesPrefix rewind.uploadPrefix rewind.piecePrefix rewind.activePrefix
		rewind.previewEntryPrefix rewind.previewPrefix fix.draftRecordPrefix fix.draftPiecePrefix check.progressPrefix`,
	"it names no kind of record": `meta.clusterPrefix meta.windowPrefix meta.auditPrefix meta.FeedPinPrefix meta.RewindPinPrefix meta.shortKey backup.splitPrefix`,
}

func TestEveryKindOfRecordHasASource(t *testing.T) {
	declared := keyConstants(t)
	for source, names := range sources {
		if strings.HasPrefix(source, "ebb ") && !slices.Contains(Listings, source) {
			t.Errorf("a recovery does not tell its operator to look at `%s`", source)
		}
		for name := range strings.FieldsSeq(names) {
			if !declared[name] {
				t.Errorf("%s is listed twice, or no longer exists", name)
			}
			delete(declared, name)
		}
	}
	for name := range declared {
		t.Errorf("a recovery loses the later changes under %s: have rebuildMeta take them if that matters, and list it in sources", name)
	}
}

func keyConstants(t *testing.T) map[string]bool {
	paths, err := filepath.Glob("../*/*.go")
	if err != nil {
		t.Fatal(err)
	}
	found, isKey := map[string]bool{}, regexp.MustCompile(`(Key|Prefix|^beats|^BackedUp)$`)
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range constantsOf(file) {
			if isKey.MatchString(name.Name) {
				found[file.Name.Name+"."+name.Name] = true
			}
		}
	}
	return found
}

func constantsOf(file *ast.File) (names []*ast.Ident) {
	for _, d := range file.Decls {
		if d, ok := d.(*ast.GenDecl); ok && d.Tok == token.CONST {
			for _, spec := range d.Specs {
				names = append(names, spec.(*ast.ValueSpec).Names...)
			}
		}
	}
	return names
}
