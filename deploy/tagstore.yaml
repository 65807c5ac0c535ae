# Settings of the node db1.example.com. Each key is a flag of `tagstore serve`.
data-dir: /var/lib/tagstore
http-address: ":7400"
grpc-address: ":7401"
peer-address: ":7402"
advertise-address: db1.example.com
join:
  - db1.example.com:7402
  - db2.example.com:7402
  - db3.example.com:7402
zone: a
memory: 2GiB
tls-ca: /etc/tagstore/ca.crt
tls-cert: /etc/tagstore/db1.example.com.crt
tls-key: /etc/tagstore/db1.example.com.key
tokens-file: /etc/tagstore/tokens.yaml
