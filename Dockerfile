# Build with `docker build --tag handoff .`. docs/operators/production.md#containers shows its use.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --locked --release --package handoff-cli

FROM debian:bookworm-slim
RUN useradd --uid 10001 --home-dir /var/lib/handoff handoff \
  && install -d -o handoff -g handoff -m 700 /var/lib/handoff
# The commands need these roots for a node URL with https.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/handoff /usr/local/bin/handoff
USER 10001
WORKDIR /var/lib/handoff
VOLUME /var/lib/handoff
EXPOSE 7400 7480
# A restart does not help a stopped chain, so the check does not require readiness.
HEALTHCHECK --start-period=2m \
  CMD ["handoff", "status", "--allow-not-ready", "--node", "http://127.0.0.1:7480"]
ENTRYPOINT ["handoff"]
CMD ["node"]
