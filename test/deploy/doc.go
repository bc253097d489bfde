// Package deploy tests the files in deploy/ as far as that can be done without Docker, Kubernetes or Grafana.
// It is a module of its own so that Ebb does not depend on Kubernetes' types.
package deploy
