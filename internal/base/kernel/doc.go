// Package kernel makes system calls in ways that Go's runtime does not offer. It is the only package that
// reaches into the runtime, and it is empty except on Linux. journal/serving-thread.md and journal/one-sync.md have what each way gains.
//
// An ordinary call suits neither the shortest waits nor the longest. It wakes the runtime's monitor thread, which
// then looks at the process every 20 µs. Yet it keeps its processor, and the goroutines queued there, until the
// monitor has seen it twice, which can take 20 ms. Meanwhile nobody may be watching the network.
package kernel
