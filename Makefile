# The tiers of tests are described in docs/testing.md.
.PHONY: build test integration alone long lint generate ci

build:
	CGO_ENABLED=0 go build -o bin/ebb ./cmd/ebb

test:
	go test ./...

integration:
	.ci/run one_thread computing test

alone:
	.ci/run paced alone

long:
	go test -tags integration,long -p 1 -timeout 0 ./...
	go run ./internal/harness/sim/seeds -n 50000
	go run ./test/planted

lint:
	.ci/run lint shell

generate:
	api/generate
	go test ./internal/cli -run Reference -rewrite

ci:
	.ci/run
