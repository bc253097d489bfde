package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	// NodeLife is how long a node's certificate is valid. Apple's systems accept no more than 825 days.
	NodeLife = 2 * 365 * 24 * time.Hour
	// backdate keeps new certificates valid on a machine whose clock is days behind.
	backdate = 30 * 24 * time.Hour

	secretMode = 0o600
	publicMode = 0o644
)

// Issue makes a new cluster's credentials in dir, which must be empty or absent. The nodes'
// certificate names hosts, for browsers and other clients that check the address they dialled.
func Issue(dir string, hosts []string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: %w", dir, os.ErrExist)
	}
	if err := os.MkdirAll(filepath.Join(dir, NodeDir), 0o700); err != nil {
		return err
	}
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Ebb cluster " + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	cert, key, err := newCert(authority, authorityLife, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(
		replace(filepath.Join(dir, CAKeyFile), key, secretMode),
		replace(filepath.Join(dir, CAFile), cert, publicMode),
		replace(filepath.Join(dir, NodeDir, CAFile), cert, publicMode),
		NewRootToken(dir),
	); err != nil {
		return err
	}
	return Renew(dir, hosts)
}

// Renew gives the nodes a new key and certificate from the authority in dir. It names hosts, and those that the old one named.
func Renew(dir string, hosts []string) error {
	return issueLeaf(dir, filepath.Join(dir, NodeDir, nodeCertFile), filepath.Join(dir, NodeDir, nodeKeyFile), append([]string{transport.NodeName}, hosts...),
		"Ebb node", x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
}

// IssueGateway is Renew for the gateways, whose folder it makes if there is none.
func IssueGateway(dir string, hosts []string) error {
	if slices.ContainsFunc(hosts, func(host string) bool { return strings.HasSuffix(strings.ToLower(host), ".ebb.internal") }) {
		return errors.New("a gateway's certificate may name no host in ebb.internal, or it could pass for a node's")
	}
	folder := filepath.Join(dir, GatewayDir)
	authority, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(folder, 0o700), replace(filepath.Join(folder, CAFile), authority, publicMode)); err != nil {
		return err
	}
	return issueLeaf(dir, filepath.Join(folder, gatewayCertFile), filepath.Join(folder, gatewayKeyFile), append([]string{transport.GatewayName}, hosts...),
		"Ebb gateway", x509.ExtKeyUsageServerAuth)
}

func issueLeaf(dir, certFile, keyFile string, hosts []string, name string, usages ...x509.ExtKeyUsage) error {
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, CAKeyFile))
	if err != nil {
		return err
	}
	hosts = append(hosts, "localhost", "127.0.0.1", "::1")
	if old, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
		hosts = append(hosts, old.Leaf.DNSNames...)
		for _, ip := range old.Leaf.IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	leaf := &x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usages}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	cert, key, err := newCert(leaf, NodeLife, &authority)
	if err != nil {
		return err
	}
	return errors.Join(replace(keyFile, key, secretMode), replace(certFile, cert, publicMode))
}

// NewRootToken replaces root's token in dir, and its hash in the nodes' folder.
func NewRootToken(dir string) error {
	token := "ebb_" + rand.Text()
	if err := replace(filepath.Join(dir, NodeDir, rootHashFile), fmt.Appendf(nil, "%x\n", sha256.Sum256([]byte(token))), secretMode); err != nil {
		return err
	}
	return replace(filepath.Join(dir, TokenFile), []byte(token+"\n"), secretMode)
}

// newCert returns a certificate and its new key in PEM. With no authority it signs itself.
func newCert(template *x509.Certificate, life time.Duration, authority *tls.Certificate) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	if cert, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, private.Public(), authority.PrivateKey); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// replace writes a file so that a node reading it sees the old contents or the new.
func replace(path string, data []byte, mode os.FileMode) error {
	if err := os.WriteFile(path+".new", data, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
