package route

// A cluster whose folders have all been put back from copies has older routes than a client that has run
// throughout. So a route that has failed for long gives way to whatever a lookup says, which is all that a new client has.
// If that is merely stale, the first replica to be asked corrects it.

// hopelessRounds take ten seconds or more.
const hopelessRounds = 5 * leaderlessRounds

func (t *trouble) hopeless() bool { return t != nil && t.failures.Load() >= hopelessRounds }
