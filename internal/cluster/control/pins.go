package control

// widenPins widens the large pins that release 0.2.0 stored.
// If the records cannot be read, such pins may be why.
func (l *leader) widenPins() {
	defer l.watchdog.watch("widening pins", stalledAfterMany)()
	if records, err := l.recent(); err == nil && !records.HasLargePins() {
		return
	}
	if err := l.Meta.ShrinkPins(l.ctx, 5*roundTimeout); err != nil {
		l.Logger.Debug("large pins have not all been widened", "error", err)
	}
}
