package pb

// Gives reports whether a grant includes a right. Reading as of now is reading, so HISTORY cannot help including READ.
func (g *Grant) Gives(right Grant_Right) bool {
	for _, granted := range g.GetRights() {
		if granted == right || granted == Grant_ADMIN || granted == Grant_HISTORY && right == Grant_READ {
			return true
		}
	}
	return false
}
