# An archive's memory grows with its chain

**Found** in the [soak](../measurements/baseline-0.1.0.md#long-operation). **Open.**

**Cause.** An archive keeps every index entry. Its Bloom filter takes about 0.9 bytes for each, the summaries of its runs 0.14, and the log's catalog 8 per block. By computation that is about 280 MB a day at 3,000 trades/s.

**Options.** All were reasoned about, and none was built.

| Option | Why not |
|---|---|
| Limit the filter's size | Once it is saturated, each new trade reads a page of every run |
| Keep expired entries out of the filter, and let a client's lookup bypass it | Each rebuild of the filter reads all runs, and would recur several times a day instead of after each growth by a quarter |
| Move expired entries to a second index without a filter, with its page summaries on disk | It would work. It changes the stored index that keeps a trade from settling twice |
| Execute on a second, expiring index, and keep the present one without a filter for lookups | The summaries would still grow by 0.14 bytes per trade, and the first start would read the whole journal |

**Cost.** None so far, because no fix was built.

**Test.** `filter_of_an_archive_does_not_grow_with_its_expired_entries` is expected to fail.
