# Three nodes for development, without TLS or tokens. Start them in a checkout:
#   docker compose --file deploy/compose.yaml up --build
# The host reaches the first node on the usual ports. Set DisableDiscovery in Go clients there.
name: tagstore

x-node: &node
  build: ..
  command: [serve, --insecure, --http-address=:7400, --grpc-address=:7401, --peer-address=:7402, "--join=db1:7402,db2:7402,db3:7402"]
  read_only: true
  restart: on-failure
  stop_grace_period: 30s

x-settings: &settings
  TAGSTORE_MACHINE: compose
  TAGSTORE_MEMORY: 512MiB
  TAGSTORE_PREALLOCATE_MEMORY: "false"

services:
  db1:
    <<: *node
    environment: { <<: *settings, TAGSTORE_ADVERTISE_ADDRESS: db1 }
    ports: ["127.0.0.1:7400:7400", "127.0.0.1:7401:7401"]
    volumes: ["db1:/var/lib/tagstore"]
  db2:
    <<: *node
    environment: { <<: *settings, TAGSTORE_ADVERTISE_ADDRESS: db2 }
    volumes: ["db2:/var/lib/tagstore"]
  db3:
    <<: *node
    environment: { <<: *settings, TAGSTORE_ADVERTISE_ADDRESS: db3 }
    volumes: ["db3:/var/lib/tagstore"]
  init:
    build: ..
    command: [init, --if-needed, --nodes=3, --http-address=db1:7400]
    depends_on: [db1, db2, db3]
    restart: on-failure

volumes:
  db1:
  db2:
  db3:
