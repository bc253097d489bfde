package keys

// CheckReason refuses a reason that the audit log cannot keep.
func CheckReason(reason string) error { return checkText("the reason", reason, MaxReason) }
