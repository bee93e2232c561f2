# Spacing writes by the round trip

## The question

On [24 separate stores](scaling-out.md) a region was slower than on 12, and a front made about 60,000 writes a second at both sizes. Does a region
scale once writes are spaced, and do fewer probes and claims add anything then? One machine cannot answer that. With 12 stores on four cores the
CPU was full first. A packet limit on loopback (`tc htb`) made the kernel combine the writes itself, which the tunnels of the separate machines do not.
