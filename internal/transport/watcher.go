package transport

import (
	"slices"
	"sync"
	"time"
)

// watcher times out calls and finds silent peers, for all the pools of the process.
var watcher peerWatcher

// watcherLinger is how many ticks the watcher goes on for after the last call, so that few calls have to start it.
const watcherLinger = 40

type peerWatcher struct {
	mu      sync.Mutex
	added   []*peer
	running bool
}

// add has a peer ticked until it has no calls.
func (w *peerWatcher) add(p *peer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.added = append(w.added, p); !w.running {
		w.running = true
		go w.run()
	}
}

func (w *peerWatcher) run() {
	var peers []*peer
	for idle, running := 0, true; running; {
		time.Sleep(tick)
		queueUp()
		w.mu.Lock()
		peers = append(peers, w.added...)
		clear(w.added)
		if idle++; len(peers) > 0 {
			idle = 0
		}
		running = idle < watcherLinger
		w.added, w.running = w.added[:0], running
		w.mu.Unlock()
		peers = slices.DeleteFunc(peers, func(p *peer) bool { return !p.tick() })
	}
}
