# docker build -t cairn .
# docker run --network host -v /etc/cairn:/etc/cairn:ro -v /var/lib/cairn:/var/lib/cairn --device /dev/sdb cairn
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --bin cairn

FROM debian:bookworm-slim
COPY --from=build /src/target/release/cairn /usr/local/bin/
ENTRYPOINT ["cairn"]
CMD ["node", "--config", "/etc/cairn/node.toml"]
