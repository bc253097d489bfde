// Package clients tests the TypeScript and Python clients, each installed from its built package, against real clusters.
// One set of cases runs them and the Go client through a faulty link. Another needs nginx.
//
// The tests need those languages' tools, and so have the build tag "clients". Run them with `npm ci && npm run check` in
// clients/typescript, and with clients/python/check.
package clients
