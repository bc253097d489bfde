package purge

import "fmt"

// Renaming is the usual design: write a new file, point the manifest at it, and delete the others. The store has no compare-and-swap.
type Renaming struct {
	Coordinators int
	// Copied has someone copy the data files, and then the manifest, as a tool does that goes by name.
	Copied bool
}

// Folder is the state of a Renaming. A set of files has a bit for the original, and one for each coordinator's.
type Folder struct {
	files, manifest             uint8
	copiedFiles, copiedManifest uint8
	next                        [2]uint8
}

// Initial serves search.Model.
func (Renaming) Initial() Folder { return Folder{files: 1, manifest: 1} }

// Describe serves search.Model.
func (Renaming) Describe(step string) string { return step }

// Wrong serves search.Model.
func (Renaming) Wrong(s *Folder) string {
	if s.manifest&^s.files != 0 || s.copiedManifest&^s.copiedFiles != 0 {
		return "a manifest names a file that is not there"
	}
	return ""
}

// Next serves search.Model.
func (m Renaming) Next(s *Folder, visit func(string, *Folder)) {
	for i := range m.Coordinators {
		next, own := *s, uint8(2<<i)
		switch next.next[i]++; s.next[i] {
		case 0:
			next.files |= own
			visit(fmt.Sprintf("coordinator %d writes its file", i+1), &next)
		case 1:
			next.manifest = own
			visit(fmt.Sprintf("coordinator %d writes the manifest", i+1), &next)
		case 2:
			next.files &= s.manifest
			visit(fmt.Sprintf("coordinator %d deletes what the manifest does not name", i+1), &next)
		}
	}
	if next := *s; m.Copied && s.copiedFiles == 0 {
		next.copiedFiles = s.files
		visit("the data files are copied", &next)
	} else if m.Copied {
		next.copiedManifest = s.manifest
		visit("the manifest is copied", &next)
	}
}
