package auth

import (
	"crypto/sha256"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A gateway has no list of users, and decides no one's rights. Each request that it sends carries its caller's token, and the node
// that serves it checks that. The gateway asks whose a token is only to keep strangers out of its own memory, slots and pages.

const (
	// An answer about a token in use is renewed after remoteFresh. No login goes by one that is older than remoteLease.
	remoteFresh, remoteLease = time.Second, 5 * time.Second
)

// NewGatewayGuard returns the guard of a gateway. who asks the cluster about a token, and may block.
func NewGatewayGuard(certs *Certs, who func(token string) (*pb.User, error)) *Guard {
	return &Guard{certs: certs, remote: &remoteUsers{who: who, byToken: map[tokenHash]*remoteUser{}}}
}

// AtGateway reports whether the guard is a gateway's.
func (g *Guard) AtGateway() bool { return g.remote != nil }

type remoteUsers struct {
	who func(token string) (*pb.User, error)

	mu      sync.Mutex
	byToken map[tokenHash]*remoteUser
	swept   time.Time
}

// remoteUser is what the cluster last said of one token.
type remoteUser struct {
	who      func(token string) (*pb.User, error)
	token    string
	asking   sync.Mutex
	renewing atomic.Bool
	answer   atomic.Pointer[remoteAnswer]
}

type remoteAnswer struct {
	// Either err or both of the users are set. acting has the name, and passes every check.
	user, acting *User
	err          error
	asked        time.Time
}

func (g *Guard) loginRemotely(token string) (Session, error) {
	s := Session{guard: g, remote: g.remote.of(token)}
	_, err := s.remote.since(time.Now().Add(-remoteLease))
	return s, err
}

func (rs *remoteUsers) of(token string) *remoteUser {
	hash, now := sha256.Sum256([]byte(token)), time.Now()
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if now.Sub(rs.swept) > remoteLease {
		rs.swept = now
		maps.DeleteFunc(rs.byToken, func(_ tokenHash, r *remoteUser) bool { return now.Sub(r.answer.Load().asked) > remoteLease })
	}
	r := rs.byToken[hash]
	if r == nil {
		r = &remoteUser{who: rs.who, token: token}
		r.answer.Store(&remoteAnswer{err: ErrUsersUnknown})
		rs.byToken[hash] = r
	}
	return r
}

// since returns the user as the cluster has had it at some time since a moment. A refusal is always asked about again.
func (r *remoteUser) since(moment time.Time) (*User, error) {
	if a := r.answer.Load(); a.err == nil && a.asked.After(moment) {
		return r.lately()
	}
	called := time.Now()
	r.asking.Lock()
	defer r.asking.Unlock()
	if a := r.answer.Load(); a.asked.After(called) || a.err == nil && a.asked.After(moment) {
		return a.user, a.err
	}
	a := &remoteAnswer{asked: time.Now()}
	switch record, err := r.who(r.token); {
	case err == nil:
		a.user, a.acting = newUser(record, nil), &User{Name: record.Name, node: true}
	case pb.Is(err, pb.Code_UNAUTHENTICATED):
		a.err = ErrBadToken
	default:
		if a.err = pb.Errorf(pb.Code_UNREACHABLE, "the gateway cannot check the token: %s", pb.AsError(err).Message); r.answer.Load().err == nil {
			return nil, a.err // those who have logged in go on, since the nodes check each of their requests
		}
	}
	r.answer.Store(a)
	return a.user, a.err
}

// lately returns the last answer without blocking, and has it renewed if it is old.
func (r *remoteUser) lately() (*User, error) {
	a := r.answer.Load()
	if time.Since(a.asked) > remoteFresh && !r.renewing.Swap(true) {
		go func() {
			defer r.renewing.Store(false)
			_, _ = r.since(time.Now()) // it keeps the answer
		}()
	}
	return a.user, a.err
}

// Token returns what stands for the caller in a request that a gateway sends on its behalf. It is empty at a node.
func (s Session) Token() string {
	if s.remote == nil {
		return ""
	}
	return s.remote.token
}

// Acting is User for work whose every request carries Token. At a gateway it has every right, since the nodes know better.
func (s Session) Acting() (*User, error) {
	u, err := s.User()
	if s.remote != nil && err == nil {
		a := s.remote.answer.Load()
		return a.acting, a.err
	}
	return u, err
}

// Confirm is User, but a gateway first asks the cluster again, and so may block.
func (s Session) Confirm() (*User, error) {
	if s.remote != nil {
		return s.remote.since(time.Now())
	}
	return s.User()
}
