# With S3's latency, a feed never passed an old, large block

**Found** by a tester (a model). At 30 ms per request, `feed` failed after 61 s and 4,859 requests without printing one of 40,000 trades.

**Cause.** A proof from an archived part of the member index fetched each page of 32 leaves with its own request, in sequence. About 330 pages exceeded the client's timeout, and each retry started again.

**Fix.** The pages of one proof are fetched at once, and those within 64 KiB of each other share a request. Reading the pack instead would rebuild the whole block's tree for one member.

**Cost.** Up to 64 KiB of unused bytes per page.

**Test.** `feed_reads_the_pages_of_an_archived_block_with_few_requests` counts the requests.
