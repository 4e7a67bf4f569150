# Python reached no node through nginx at an IPv6 literal

A tester (a model) got `JSONDecodeError` from every node. httpcore omits the brackets in `Host`, which nginx refuses, and the client parsed the error page before it looked at the status.

The client now sets `Host` itself, and names the status of a response that is not JSON.

Cost: none: the same header is sent, with the brackets.

Test: `test_host_header_keeps_the_brackets_of_an_ipv6_literal`.
