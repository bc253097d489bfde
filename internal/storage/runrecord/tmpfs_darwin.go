package runrecord

func inMemory(string) bool { return false }
