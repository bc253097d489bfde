# An image with the ebb program and no shell. From the root of a clone:
#
#   docker build -f deploy/Dockerfile -t ebb:0.7.0 .
#
# docs/containers.md says how to use it, and how far it has been tested.

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -buildvcs=false -o out/ebb ./cmd/ebb
RUN mkdir out/empty

FROM scratch
# The public authorities are needed only for backups to S3 over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/out/ebb /usr/local/bin/ebb
# A new Docker volume takes its owner from the folder that it is mounted on.
COPY --from=build --chown=65532:65532 /src/out/empty /var/lib/ebb
COPY --from=build --chown=65532:65532 /src/out/empty /tmp
ENV PATH=/usr/local/bin
USER 65532:65532
WORKDIR /var/lib/ebb
EXPOSE 7100
ENTRYPOINT ["ebb"]
