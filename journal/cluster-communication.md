# Who calls whom

**Problem.** 1,800 storage nodes and 70 gateways must exchange measurements and a plan every second
or two, find the leading controller after a failover, and keep working without it.

**Options.**

| Option | Cost | Verdict |
| --- | --- | --- |
| Telemetry and the plan in etcd | 1,800 writes/s of history to compact; the plan (about 100 kB) fans out through watches | Rejected: it couples the catalog's latency to the control loop |
| Nodes push to the leader | Every node watches the election key, and reconnects to a new leader at the same moment | Rejected: 1,900 etcd watchers and a connection storm at each failover |
| Gateways ping every storage node | 70 x 1,800 = 126,000 pings/s, 18% of the peak's 700,000 reads/s | Rejected as the general mechanism; responses carry feedback for free |
| The leader polls everyone | 1,900 calls/s in one process | Chosen |

With polling, a storage node needs etcd only at its start and never learns who leads: the poll
carries the fence. A gateway that needs the leader (status, schedule) calls every registered
controller and takes the first success, which needs no metadata and ignores a paused leader.

**One port for each process.** Control calls, copy writes and fragment reads share one mutual TLS
listener, and ALPN selects the read protocol. A local cluster of 900 storage nodes then fits in
1,000 ports, and the switch that drops encryption can keep the TLS handshake as its authentication
instead of needing a second scheme.

**Connect with CBOR, without generated code.** A procedure is one typed constant. Protobuf would
have added a compiler to the build and a mapping layer between its types and ours. The price is that
CBOR field names make messages larger; the large ones (plan, demand) are encoded as arrays.

**One certificate for all nodes.** Certificates name no address, so machines join without a signing
step. The price is that a compromised storage node can act as any role. Certificates for each role
would limit that only together with etcd's own access control, which was not built.
