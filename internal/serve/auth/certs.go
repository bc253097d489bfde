package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
)

// The files of a cluster's credentials. NodeDir holds a copy of CAFile and the last three, and is all that a node gets.
const (
	CAFile    = "ca.crt"
	CAKeyFile = "ca.key"
	TokenFile = "root.token"
	NodeDir   = "node"
	// GatewayDir holds a copy of CAFile, and a certificate by which a gateway's callers know it. No node accepts that one.
	GatewayDir = "gateway"

	gatewayCertFile = "gateway.crt"
	gatewayKeyFile  = "gateway.key"

	nodeCertFile = "node.crt"
	nodeKeyFile  = "node.key"
	rootHashFile = "root.sha256"
)

// Certs is a node's credentials, or a gateway's.
type Certs struct {
	dir     string
	gateway bool
	current atomic.Pointer[renewable]
}

// renewable is what can be replaced while the node runs.
type renewable struct {
	trust   *tls.Config
	cert    tls.Certificate
	expires time.Time
	root    tokenHash
}

// LoadCerts reads a node's folder of credentials.
func LoadCerts(dir string) (*Certs, error) {
	if _, err := os.Stat(filepath.Join(dir, NodeDir, nodeCertFile)); err == nil {
		return nil, fmt.Errorf("%s holds the authority's key and root's token, which no node should have; give it %s", dir, filepath.Join(dir, NodeDir))
	}
	c := &Certs{dir: dir}
	return c, c.Reload()
}

// LoadGatewayCerts reads a gateway's folder of credentials.
func LoadGatewayCerts(dir string) (*Certs, error) {
	for _, secret := range []string{CAKeyFile, nodeKeyFile} {
		if _, err := os.Stat(filepath.Join(dir, secret)); err == nil {
			return nil, fmt.Errorf("%s holds %s, which no gateway should have; give it the folder that `ebb certs --gateway` makes", dir, secret)
		}
	}
	c := &Certs{dir: dir, gateway: true}
	return c, c.Reload()
}

// Reload takes up renewed certificates and a replaced root token. On an error, the old ones stay.
func (c *Certs) Reload() error {
	trust, err := transport.ClientTLS(filepath.Join(c.dir, CAFile))
	if err != nil {
		return fmt.Errorf("%w; `ebb certs` makes the files", err)
	}
	certFile, keyFile := filepath.Join(c.dir, nodeCertFile), filepath.Join(c.dir, nodeKeyFile)
	if c.gateway {
		certFile, keyFile = filepath.Join(c.dir, gatewayCertFile), filepath.Join(c.dir, gatewayKeyFile)
	}
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return fmt.Errorf("reading the certificate in %s: %w", c.dir, err)
	}
	next := &renewable{trust: trust, cert: cert}
	if next.expires, err = c.verify(cert, trust.RootCAs); err != nil {
		return fmt.Errorf("%s: %w", certFile, err)
	}
	if c.gateway {
		c.current.Store(next)
		return nil
	}
	hashFile := filepath.Join(c.dir, rootHashFile)
	text, err := os.ReadFile(hashFile)
	if err != nil {
		return err
	}
	hash, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	if err != nil || len(hash) != len(next.root) {
		return fmt.Errorf("%s does not hold a SHA-256 in hexadecimal", hashFile)
	}
	next.root = tokenHash(hash)
	c.current.Store(next)
	return nil
}

// verify checks that other nodes, or a gateway's callers, will accept cert, and returns until when.
func (c *Certs) verify(cert tls.Certificate, roots *x509.CertPool) (expires time.Time, err error) {
	usages := []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	switch {
	case c.gateway && (isNode(cert.Leaf) || !slices.Contains(cert.Leaf.DNSNames, transport.GatewayName)):
		return expires, fmt.Errorf("a gateway's certificate must name %s, and not %s", transport.GatewayName, transport.NodeName)
	case c.gateway:
	case !isNode(cert.Leaf):
		return expires, fmt.Errorf("a node's certificate must name %s", transport.NodeName)
	default:
		usages = append(usages, x509.ExtKeyUsageClientAuth)
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, der := range cert.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return expires, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range usages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if chains, err = cert.Leaf.Verify(options); err != nil {
			return expires, err
		}
	}
	return slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, nil
}

func isNode(cert *x509.Certificate) bool { return slices.Contains(cert.DNSNames, transport.NodeName) }

// Expires returns when the node's certificate, or its authority's, runs out.
func (c *Certs) Expires() time.Time { return c.current.Load().expires }

// ServerTLS returns the configuration for the node's port.
func (c *Certs) ServerTLS() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := c.current.Load()
		return &tls.Config{
			MinVersion:   tls.VersionTLS13,
			Certificates: []tls.Certificate{current.cert},
			ClientAuth:   tls.VerifyClientCertIfGiven,
			ClientCAs:    current.trust.RootCAs,
			// Browsers offer both and get the first; gRPC offers only h2.
			NextProtos: []string{"http/1.1", "h2"},
			// Small records at first would only cost more: nothing here is shown before it has all arrived.
			DynamicRecordSizingDisabled: true,
		}, nil
	}}
}

// Trust returns a configuration that trusts the nodes, and shows no certificate.
func (c *Certs) Trust() *tls.Config { return c.current.Load().trust.Clone() }

// ClientTLS returns the configuration for the node's connections to its peers. Roots keeps its authorities current.
func (c *Certs) ClientTLS() *tls.Config {
	config := c.Trust()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current.Load().cert, nil }
	return config
}

// Roots returns the authorities that the node trusts now.
func (c *Certs) Roots() *x509.CertPool { return c.current.Load().trust.RootCAs }
