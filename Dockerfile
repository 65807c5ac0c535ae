FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags "-s -w -X main.releaseVersion=$VERSION" -o /image/tagstore ./cmd/tagstore
RUN mkdir /data

FROM scratch
# The public authorities serve an OTLP endpoint and `--tls`. Peers never trust them.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /image/tagstore /tagstore
COPY --from=build --chown=65532:65532 /data /var/lib/tagstore
USER 65532:65532
WORKDIR /var/lib/tagstore
EXPOSE 7400 7401 7402
ENTRYPOINT ["/tagstore"]
CMD ["serve"]
