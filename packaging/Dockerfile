# From the root of the checkout: docker build --file packaging/Dockerfile --tag hearthdb .
FROM rust:1.95-bookworm AS build
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends python3-venv && rm -rf /var/lib/apt/lists/* \
    && rustup component add llvm-tools
WORKDIR /source
COPY .cargo .cargo
COPY Cargo.lock Cargo.toml ./
COPY crates crates
COPY src src
COPY scripts scripts
COPY tests tests
RUN scripts/build-optimized

FROM debian:bookworm-slim
COPY --from=build /source/target/pgo/hearthdb /usr/local/bin/hearthdb
# The client of S3 archives verifies servers with these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN install --directory --mode 0700 --owner 10001 --group 10001 /var/lib/hearthdb
USER 10001:10001
VOLUME /var/lib/hearthdb
EXPOSE 7100 7101 27017
ENTRYPOINT ["hearthdb"]
