package traffic

// Newcomers keep opening a client and soon close it. In a cluster of five nodes or more, other nodes pass most of their calls on.
const newcomers, newcomerActs = 3, 6

func (w *worker) arrive() {
	c, err := w.connect("", w.Client.Token)
	if err != nil {
		return // the same options have opened every other client
	}
	usual := w.connection
	w.connection = c
	for range newcomerActs {
		w.work()
	}
	w.connection, _ = usual, c.close()
}
