package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Preface is the first that a Pool sends, inside TLS if there is any. A line end and a greeting follow it.
// So an HTTP server, which is what release 0.1.0 takes the connection for, refuses it at once.
const Preface, prefaceEnd = "EBB", "\r\n"

// maxGreeting bounds what a stranger can have a node read.
const maxGreeting = 16 << 10

// UpgradeAdvice is for whoever finds too old a build at the other end.
const UpgradeAdvice = "upgrade the older: a Go program or command to release 0.5.0 or later, and a node to the other's build. " +
	"A cluster whose version is below 5 cannot roll, so stop all its nodes and start them with that build"

var errOtherBuild = errors.New("the two builds of Ebb cannot work together")

// SetClusterVersion tells a node's pool, and the Service that shares it, the version of the node's cluster.
func (p *Pool) SetClusterVersion(version uint32) { p.clusterVersion.Store(version) }

// statedVersions returns the cluster versions that this build states on a connection, at either end of it. Each end
// refuses the other unless their versions meet, so older builds refuse this one just as it refuses them. The pool may be nil.
func (p *Pool) statedVersions(role pb.Greeting_Role) *pb.Versions {
	if p == nil || role == pb.Greeting_CLIENT {
		return pb.BuildVersions()
	}
	return pb.BuildVersions().AmongNodes(p.clusterVersion.Load())
}

// checkVersions judges the versions of the other end, which the error calls who.
func checkVersions(own, theirs *pb.Versions, who string) error {
	if !theirs.Meets(own) {
		return fmt.Errorf("%w: the %s has cluster versions %s, and the other %s; %s", errOtherBuild, who, theirs.Format(), own.Format(), UpgradeAdvice)
	}
	return nil
}

// greet is the dialler's part of the handshake, and fills in welcome. A node's refusal is a *pb.Error.
func greet(stream io.ReadWriter, greeting *pb.Greeting, welcome *pb.Welcome) error {
	if err := writeFrame(stream, Preface+prefaceEnd, kindGreeting, greeting); err != nil {
		return err
	}
	if err := readFrame(stream, kindWelcome, welcome); err != nil {
		return err
	}
	if err := checkVersions(greeting.Versions, welcome.Versions, "node"); err != nil {
		return err
	} else if welcome.Refusal != nil {
		return welcome.Refusal
	}
	if _, secure := stream.(*Secure); secure {
		return nil
	}
	nonce := new(pb.Transfer)
	if err := readFrame(stream, kindChallenge, nonce); err != nil {
		return err
	}
	return writeFrame(stream, "", kindChallenge, nonce)
}

// challenge has a dialler without TLS repeat a random number, so that a connection's bytes are of no use on another.
// A process serves each try once. But two copies of a node can run at one address, and one could serve what the other refused.
func challenge(stream io.ReadWriter) error {
	nonce, echo := &pb.Transfer{Id: rand.Uint64()}, new(pb.Transfer)
	if err := writeFrame(stream, "", kindChallenge, nonce); err != nil {
		return err
	}
	if err := readFrame(stream, kindChallenge, echo); err != nil || echo.Id == nonce.Id {
		return err
	}
	return breach("it answered the challenge of another connection")
}

// welcome is the node's part, from after the Preface. pool is the node's own, or nil.
// admit judges a greeting from a build that this one can work with.
func welcome(stream io.ReadWriter, pool *Pool, admit func(*pb.Greeting) error) error {
	if _, err := io.ReadFull(stream, make([]byte, len(prefaceEnd))); err != nil {
		return err
	}
	greeting := new(pb.Greeting)
	err := readFrame(stream, kindGreeting, greeting)
	own := pool.statedVersions(greeting.Role)
	if err == nil {
		err = checkVersions(own, greeting.Versions, "caller")
	}
	if err == nil {
		err = admit(greeting)
	}
	answer := &pb.Welcome{Versions: own, Credits: true}
	if err != nil {
		answer.Refusal = pb.AsError(err)
	} else if pool != nil {
		answer.Address = pool.home.Load().address
	}
	return errors.Join(err, writeFrame(stream, "", kindWelcome, answer))
}

func writeFrame(w io.Writer, prefix string, k kind, body message) error {
	size := body.SizeVT()
	_, err := w.Write(appendMessage(appendHeader([]byte(prefix), k, size), body, size))
	return err
}

// readFrame reads one frame and nothing more.
func readFrame(r io.Reader, want kind, body message) error {
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(r, header); err != nil {
		return err
	}
	if bytes.Equal(header, []byte("HTTP")) {
		return fmt.Errorf("%w: the node has release 0.1.0, or is some other server; %s", errOtherBuild, UpgradeAdvice)
	}
	k, size := readHeader(header)
	if k != want || size > maxGreeting {
		return breach("it began with %q", header)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return err
	}
	return unmarshal(body, data)
}
