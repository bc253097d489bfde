package kernel

// UseHugePagesForCode does nothing here.
func UseHugePagesForCode() {}
