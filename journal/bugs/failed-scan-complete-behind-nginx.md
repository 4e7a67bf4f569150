# A scan that failed midway looked complete behind nginx

**Found** by a reviewer (a model). Through nginx with default settings, `curl` got status 200 and no error for a CSV statement with 1,000 of 3,000 trades, and for an export that ended at a missing block. The [fix of the export](export-lacks-blocks-before-gap.md) had extended this to short exports.

**Cause.** nginx speaks HTTP/1.0 to the node. Such a body has no chunks and ends with the connection, and the node closed that in the usual way after a failure too.

**Fix.** The node sets `SO_LINGER` to zero before it answers an HTTP/1.0 request, and clears it after a complete response. A failure, an eviction and the end of the process therefore all reset the connection, and nginx aborts its own response.
HTTP/1.1 connections are unchanged, because a reset discards unsent bytes.

That was not enough. A second reviewer (a model) showed that nginx ignores the reset if the node has TLS: after a SIGTERM, a complete 200 had 8,679 of 22,098 lines. Only framing covers a killed process, so such a node refuses
a CSV statement over HTTP/1.0, and names the setting. A cut JSON statement does not parse, and `statement` and `audit export` check that they have everything.

**Cost.** Two system calls per HTTP/1.0 connection. A proxy in front of a node with TLS needs HTTP/1.1 for CSV statements.

**Not covered.** A proxy's own HTTP/1.0 client sees the proxy's close, which the node cannot influence. Through HTTP/1.0 and TLS, a plain download of `/v1/chain` can still end early. It is then a valid earlier export, whose height `audit replay` prints.

**Test.** `http_1_0_connection_is_reset_only_if_its_scan_fails`, `csv_statement_is_refused_only_over_http_1_0_with_tls`.
