package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// NodeName is the DNS name in every node's certificate, and in no other. Checking for it, and not
// for the address dialled, lets nodes be added and moved without new certificates.
const NodeName = "node.ebb.internal"

// ClientTLS returns a configuration that trusts the nodes of the cluster whose authority is in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots, ServerName: NodeName, MinVersion: tls.VersionTLS13}, nil
}
