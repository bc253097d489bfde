package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"
)

// testTLS returns a configuration for either end.
func testTLS(t testing.TB) *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{DNSNames: []string{NodeName}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.NewChaCha8([32]byte{}), template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, DynamicRecordSizingDisabled: true,
		InsecureSkipVerify: true, //nolint:gosec // package server tests who is trusted
	}
}

// securePair returns two detached ends.
func securePair(t testing.TB) (client, server *Secure) {
	near, far := net.Pipe()
	config, failed := testTLS(t), make(chan error)
	go func() {
		var err error
		server, err = SecureServer(far, config, false)
		failed <- err
	}()
	client, err := shakeHands(t.Context(), near, false, tls.Client, config, nil)
	if err != nil || <-failed != nil {
		t.Fatalf("the handshake failed: %v", err)
	}
	client.Detach()
	server.Detach()
	return client, server
}

// This rests on crypto/tls reading on after a temporary error, wherever in a record that came.
func TestDetachedTLSTakesBytesCutAnywhere(t *testing.T) {
	client, server := securePair(t)
	random := rand.NewChaCha8([32]byte{})
	for _, cut := range []int{1, 3, 100, 2047, 16 << 10, 1 << 20} {
		for _, size := range []int{1, 2048, 16 << 10, 300 << 10} {
			sent := make([]byte, size)
			_, _ = random.Read(sent)
			records, err := client.Encrypt(nil, sent)
			var got []byte
			for piece := range slices.Chunk(records, cut) {
				if err == nil {
					err = server.Decrypt(piece, func(plain []byte) error { got = append(got, plain...); return nil })
				}
			}
			if err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("%d bytes in pieces of %d came as %d, with %v", size, cut, len(got), err)
			}
		}
	}
	records, _ := client.Encrypt(nil, []byte("changed on the way"))
	records[10]++
	if server.Decrypt(records, func([]byte) error { return nil }) == nil {
		t.Error("a changed record was taken")
	}
}

// TLS closes the connection of an abandoned handshake from another goroutine, which may still be at it when the handshake returns.
func TestAbandonedHandshakeClosesItsConnection(t *testing.T) {
	abandoned, abandon := context.WithCancel(t.Context())
	abandon()
	config := testTLS(t)
	for range 20 {
		near, far := net.Pipe()
		_ = near.SetDeadline(time.Unix(1, 0)) // so that it fails without waiting for that goroutine
		if _, err := shakeHands(abandoned, near, true, tls.Client, config, nil); err == nil {
			t.Fatal("the handshake succeeded")
		}
		if _, err := io.ReadAll(far); err != nil {
			t.Fatal(err)
		}
	}
}
