package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// A link with a wrong MTU carries heartbeats and loses data. A node with only such links would keep its leases
// while nothing commits. So each node sends a padded message on one link after another. Once one is lost it tests
// them all, each with an empty message and, as soon as that is answered, a padded one. Load, loss and death fail both alike.
//
// A link is narrow when only the padded message has failed, several times running. A node is choked when most
// of its links are narrow, and at least two, since one link does not show which end is at fault. It then
// stands aside, unless one of its ranges has nobody better. No answer's rightness depends on any of this.
//
// A padded message may also pass, but only once TCP has sent it again. Such links make a node slow while it leads, and look
// sound as soon as it has nothing to send. So a slow node keeps testing them all, and has not recovered while most of them stall.
//
// A full network fails padded messages too, and a test of every link after each failure would keep it full. So an empty
// message that has met a queue counts as unanswered, and no padded one follows it.

const (
	// linkPadding is more than a jumbo frame, and little enough to share a connection with small requests.
	linkPadding = 10 << 10
	// narrowAfter tests in a row make a link narrow, and goneAfter without any answer make it merely dead.
	narrowAfter, goneAfter = 4, 3
	// fewestLinks is how many a node tests even if it has fewer neighbours, as when it is new.
	fewestLinks = 4

	// testEvery is the pace of tests while some link fails. While none does, one is tried at half that pace.
	testEvery = time.Second
	// Other traffic keeps stalling a narrow link, so the empty message is repeated for a while.
	greetFor, greetEvery = time.Second, 50 * time.Millisecond
	// linkTestTimeout is over twice the longest round trip that leases allow.
	linkTestTimeout = time.Second
	// stalledBy is how much longer than the empty message a padded one takes if it stalls. TCP's shortest timeout is 200 ms.
	stalledBy = 150 * time.Millisecond
	// queuedBy is how much longer than the quickest heartbeat an empty message takes if it has met a queue.
	queuedBy = 100 * time.Millisecond
	// cutAfter is how long a neighbour is silent before status hears of it.
	cutAfter = 5 * time.Second
)

// linkState is the latest verdict on this node's links.
type linkState struct {
	suspect atomic.Bool
	passed  atomic.Uint64
	// stalling says that most links, and at least two, stalled in their last tests.
	stalling atomic.Bool
	// holdsQuorum says that the node is slow and behind with its writes, and that some range has a quorum only with it.
	holdsQuorum atomic.Bool
	// narrow lists the nodes at the far ends of narrow links.
	narrow atomic.Pointer[[]uint32]
}

// link is what the tests have shown of the way to one node.
type link struct {
	// failures counts the padded messages lost since one last passed, and silences the unanswered tests in a row.
	failures, silences int
	// stalled says that the last padded message was lost or held up, though an empty one had just passed.
	stalled bool
	// word is the node's last answer, or nil if it seems dead. passed is the count that it gave as the failures began.
	word   *pb.Control_TestLink
	passed uint64
}

// sound reports whether the node has shown that it carries data. Its not yet suspecting itself would
// not do: a fault of the whole network is noticed by one node first.
func (l link) sound() bool {
	return l.word != nil && !l.word.Suspect && (l.failures == 0 || l.word.Passed != l.passed)
}

// quiet reports whether there is no sign of trouble.
func (l link) quiet() bool { return l.failures == 0 && l.silences == 0 }

// unsettled reports whether a failing link should be tested again at once, to judge it or the node at its other end.
func (l link) unsettled() bool {
	return l.failures < narrowAfter || l.failures < 4*narrowAfter && !l.sound() && !l.word.GetSuspect()
}

// linkTest is the outcome of one test.
type linkTest struct {
	// padded is nil if the empty message had no answer.
	empty, padded *pb.Response
	// longer is how much longer the padded one took.
	longer time.Duration
}

// after returns the link after a test.
func (l link) after(test linkTest) link {
	empty, padded := test.empty, test.padded
	if padded == nil {
		if l.silences++; l.silences >= goneAfter {
			return link{silences: goneAfter}
		}
		return l
	}
	answer := empty.GetControl().GetTestLink()
	l.silences, l.word = 0, &pb.Control_TestLink{Suspect: answer.GetSuspect(), Passed: answer.GetPassed()}
	if l.failures < 2 { // the first failure's answer may be from before the fault
		l.passed = l.word.Passed
	}
	switch {
	case padded.Error == nil:
		l.failures = 0
	case padded.Error.Code == pb.Code_INTERRUPTED && padded.Clock == 0: // and not a busy node's refusal
		l.failures++
	}
	l.stalled = l.failures > 0 || test.longer >= stalledBy
	return l
}

// links holds the links that a node tests, by the node at the other end.
type links map[uint32]link

// only returns the links to some nodes, whether tested yet or not.
func (ls links) only(nodes []uint32) links {
	kept := make(links, len(nodes))
	for _, node := range nodes {
		kept[node] = ls[node]
	}
	return kept
}

// mostFailed reports whether most links, and at least two, have failed so many tests in a row.
func (ls links) mostFailed(times int) bool {
	return ls.most(func(l link) bool { return l.failures >= times })
}

func (ls links) most(fails func(link) bool) bool {
	failed := 0
	for _, l := range ls {
		if fails(l) {
			failed++
		}
	}
	return failed >= 2 && failed > len(ls)/2
}

// needs reports whether a range has no voter better than this node, and would not be lost with it anyway.
func (ls links) needs(rg *pb.Range, self uint32) bool {
	var votes, shared, anyAnswers bool
	for _, m := range rg.Members {
		switch l := ls[m.Node]; {
		case m.Learner:
		case m.Node == self:
			votes = true
		case l.sound():
			return false
		default:
			shared, anyAnswers = true, anyAnswers || l.word != nil
		}
	}
	return votes && (anyAnswers || !shared)
}

// quorumNeeds reports whether the voters of a range that answer make a quorum with this node, and none without it.
func (ls links) quorumNeeds(rg *pb.Range, self uint32) bool {
	answers := func(node uint32) bool { return node != self && ls[node].silences < goneAfter }
	return !consensus.QuorumOf(rg, answers) && consensus.QuorumOf(rg, func(node uint32) bool { return node == self || answers(node) })
}

// linkWatch is the task that tests the links. Each test has a task of its own, so that a slow link holds up no other.
type linkWatch struct {
	*resources
	loop *loop
	// links and ail take its findings.
	links *linkState
	ail   func(watch, *ailment)

	nodes   []uint32
	known   links
	testing map[uint32]bool

	ended   sched.Signal
	mu      sync.Mutex
	results []linkResult
	// quickest has the quickest round trip of heartbeats to each neighbour, or 0.
	quickest sync.Map
}

type linkResult struct {
	node uint32
	linkTest
}

func (s *Store) newLinkWatch() *linkWatch {
	return &linkWatch{resources: s.resources, loop: s.loop, links: &s.links, ail: s.ail, testing: map[uint32]bool{}, ended: s.rt.NewSignal()}
}

func (w *linkWatch) watchLinks() {
	for turn, due := int(w.cfg.Node), w.rt.Mono()+testEvery; w.ctx.Err() == nil; {
		if w.ended.Wait(w.ctx, max(0, due-w.rt.Mono())) {
			w.takeResults()
		}
		if w.rt.Mono() < due {
			continue
		}
		w.nodes, turn, due = w.nodesToTest(), turn+1, w.rt.Mono()+testEvery
		w.known = w.known.only(w.nodes)
		w.judgeLinks(w.known)
		// A neighbour that is choked waits for this node's tests to pass. Those that fail stall a connection, so are rarer.
		working := slices.DeleteFunc(slices.Clone(w.nodes), func(node uint32) bool { return w.known[node].failures > 0 })
		if w.aside() || w.slow() {
			w.start(w.testLink, w.nodes...)
		} else if len(working) < len(w.nodes) {
			w.start(w.testLink, working...)
		}
		if turn%2 == 0 && len(w.nodes) > 0 {
			if node := w.nodes[turn/2%len(w.nodes)]; w.known[node].quiet() {
				w.start(w.tryLink, node)
			} else {
				w.start(w.testLink, node)
			}
		}
	}
}

// start tests the links to those of nodes that are not being tested.
func (w *linkWatch) start(test func(node uint32) linkTest, nodes ...uint32) {
	for _, node := range nodes {
		if w.testing[node] || w.ctx.Err() != nil {
			continue
		}
		w.testing[node] = true
		w.tasks.Go(func() {
			outcome := test(node)
			w.mu.Lock()
			w.results = append(w.results, linkResult{node, outcome})
			w.mu.Unlock()
			w.ended.Notify()
		})
	}
}

func (w *linkWatch) takeResults() {
	w.mu.Lock()
	results := w.results
	w.results = nil
	w.mu.Unlock()
	for _, r := range results {
		delete(w.testing, r.node)
		was, wanted := w.known[r.node]
		if !wanted {
			continue
		}
		is := was.after(r.linkTest)
		if w.known[r.node] = is; r.padded != nil && r.padded.Error == nil {
			w.links.passed.Add(1)
		}
		switch worse := is.failures > was.failures || is.silences > was.silences; {
		case worse && was.quiet(), was.failures == 0 && is.failures > 0:
			w.start(w.testLink, w.nodes...)
		case worse && is.unsettled():
			w.start(w.testLink, r.node)
		}
	}
	w.judgeLinks(w.known)
}

// nodesToTest returns the neighbours, and a few other nodes if they are too few.
func (w *linkWatch) nodesToTest() (nodes []uint32) {
	_ = w.loop.onLoop(func() { // it fails only as the store closes
		for _, p := range w.loop.leases.Peers() {
			if p.Shared > 0 {
				nodes = append(nodes, p.Node)
				w.quickest.Store(p.Node, p.Quickest)
			}
		}
	})
	if len(nodes) < fewestLinks {
		for _, n := range w.cfg.Router.Directory().Nodes() {
			if len(nodes) < fewestLinks && n.Id != w.cfg.Node && !n.Gone() && !slices.Contains(nodes, n.Id) {
				nodes = append(nodes, n.Id)
			}
		}
	}
	return nodes
}

var padding = make([]byte, linkPadding)

func (w *linkWatch) sendLinkTest(node uint32, padding []byte) *pb.Response {
	test := &pb.Control{Op: &pb.Control_TestLink_{TestLink: &pb.Control_TestLink{Padding: padding}}}
	return w.cfg.Router.Direct(w.ctx, node, &pb.Request{Op: &pb.Request_Control{Control: test}}, linkTestTimeout)
}

// tryLink is testLink in one message, for a link that is likely to pass. Any failure counts as silence.
func (w *linkWatch) tryLink(node uint32) linkTest {
	if resp := w.sendLinkTest(node, padding); resp.Error == nil {
		return linkTest{empty: resp, padded: resp}
	}
	return linkTest{}
}

// testLink returns the answers to an empty message and to a padded one, which is sent only if the first arrives.
func (w *linkWatch) testLink(node uint32) linkTest {
	for end := w.rt.Mono() + greetFor; ; {
		began := w.rt.Mono()
		empty := w.sendLinkTest(node, nil)
		if answered := w.rt.Mono(); empty.Error == nil && !w.metQueue(node, answered-began) {
			padded := w.sendLinkTest(node, padding)
			return linkTest{empty, padded, w.rt.Mono() - answered - (answered - began)}
		}
		if w.rt.Mono() >= end || !sched.Sleep(w.ctx, w.rt, greetEvery) {
			return linkTest{empty: empty}
		}
	}
}

func (w *linkWatch) metQueue(node uint32, took time.Duration) bool {
	v, _ := w.quickest.Load(node)
	quickest, _ := v.(time.Duration)
	return quickest > 0 && took > quickest+queuedBy
}

// AnswerLinkTest answers another node's test, even while this one stands aside.
func (s *Store) AnswerLinkTest(test *pb.Control_TestLink) *pb.Control_TestLink {
	return &pb.Control_TestLink{
		Padding: padding[:min(len(test.GetPadding()), linkPadding)], Suspect: s.links.suspect.Load(), Passed: s.links.passed.Load(),
	}
}

// anyRange reports whether something holds for one of the node's ranges.
func (w *linkWatch) anyRange(holds func(rg *pb.Range, self uint32) bool) (found bool) {
	_ = w.loop.onLoop(func() { // it fails only as the store closes
		for r := range w.loop.replicas.all() {
			found = found || holds(r.Range(), w.cfg.Node)
		}
	})
	return found
}

func (w *linkWatch) judgeLinks(known links) {
	choked := known.mostFailed(narrowAfter)
	needed := choked && w.anyRange(known.needs)
	w.links.holdsQuorum.Store(w.slow() && w.engine.Pressure() >= 1 && w.anyRange(known.quorumNeeds))
	w.links.suspect.Store(known.mostFailed(1))
	w.links.stalling.Store(known.most(func(l link) bool { return l.stalled }))
	var narrow []uint32
	for node, l := range known {
		if l.failures >= narrowAfter {
			narrow = append(narrow, node)
		}
	}
	w.links.narrow.Store(&narrow)
	var found *ailment
	if choked {
		found = &ailment{serveOn, "exchanges only small messages with most of its neighbours; check the MTU of its network"}
	}
	if aside := choked && !needed; aside {
		found.retreat = standAside
	}
	w.ail(narrowLinks, found)
}

// failingLinks names the neighbours that are hard to reach. It runs on the loop. Only the meta leader knows which of them are up.
func (s *Store) failingLinks() (problems []*pb.Problem) {
	narrow := s.links.narrow.Load()
	for _, p := range s.leases.Peers() {
		var how string
		switch {
		case p.Shared == 0:
			continue
		case narrow != nil && slices.Contains(*narrow, p.Node):
			how = "only small messages pass between nodes %d and %d; check the MTU of that link"
		case s.now()-p.Heard() >= cutAfter:
			how = "nodes %d and %d are both up, and do not hear each other; check the network between them, and its MTU"
		default:
			continue
		}
		message := fmt.Sprintf(how, min(s.cfg.Node, p.Node), max(s.cfg.Node, p.Node)) // the same from both ends
		problems = append(problems, &pb.Problem{Kind: pb.Problem_LINK_FAILING, Node: p.Node, Message: message})
	}
	return problems
}
