package kernel

// Socket lends its descriptor, as syscall.RawConn does.
type Socket interface {
	Control(f func(fd uintptr)) error
}
