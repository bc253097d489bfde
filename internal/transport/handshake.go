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
// So an HTTP server, which is what the first release takes the connection for, refuses it at once.
const Preface, prefaceEnd = "EBB", "\r\n"

// maxGreeting bounds what a stranger can have a node read.
const maxGreeting = 16 << 10

// UpgradeAdvice is for whoever finds the first release at the other end.
const UpgradeAdvice = "stop every node, upgrade them all, and rebuild Go programs"

var errOtherBuild = errors.New("the two builds of Ebb cannot work together")

// checkVersions judges the versions of the other end, which the error calls who.
func checkVersions(theirs *pb.Versions, who string) error {
	if own := pb.BuildVersions(); !theirs.Meets(own) {
		return fmt.Errorf("%w: the %s has cluster versions %s, and the other %s; upgrade the older", errOtherBuild, who, theirs.Format(), own.Format())
	}
	return nil
}

// greet is the dialler's part of the handshake. A node's refusal is a *pb.Error.
func greet(stream io.ReadWriter, greeting *pb.Greeting) error {
	greeting.Versions = pb.BuildVersions()
	if err := writeFrame(stream, Preface+prefaceEnd, kindGreeting, greeting); err != nil {
		return err
	}
	welcome := new(pb.Welcome)
	if err := readFrame(stream, kindWelcome, welcome); err != nil {
		return err
	}
	if err := checkVersions(welcome.Versions, "node"); err != nil {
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

// welcome is the node's part, from after the Preface. admit judges a greeting from a build that this one can work with.
func welcome(stream io.ReadWriter, admit func(*pb.Greeting) error) error {
	if _, err := io.ReadFull(stream, make([]byte, len(prefaceEnd))); err != nil {
		return err
	}
	greeting := new(pb.Greeting)
	err := readFrame(stream, kindGreeting, greeting)
	if err == nil {
		err = checkVersions(greeting.Versions, "caller")
	}
	if err == nil {
		err = admit(greeting)
	}
	answer := &pb.Welcome{Versions: pb.BuildVersions()}
	if err != nil {
		answer.Refusal = pb.AsError(err)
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
		return fmt.Errorf("%w: the node has the first release, or is some other server; %s", errOtherBuild, UpgradeAdvice)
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
