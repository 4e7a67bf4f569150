# The gateway served its trading token in plain text on any address

A tester (a model) started it with `--listen 0.0.0.0:PORT`, and settled a trade over HTTP. The security model says that an API needs TLS off loopback, and the gateway's manual only advised a proxy.

**Fix.** The gateway refuses such an address without `--tls-certificate`. It uses the nodes' TLS server, which follows a renewed file. An option to allow plain text was rejected: a proxy on the same host or in the same pod
reaches loopback, and one on another host would send the token over the network.

**Cost.** A gateway that listens off loopback needs a certificate.

**Test.** `address_off_loopback_needs_tls`.
