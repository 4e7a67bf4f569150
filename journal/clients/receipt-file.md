# One receipt file per run

`submit` wrote 200,000 receipts as 795 MB of JSON files. Each repeats its block's finality proof and most of its Merkle path, and the
[kernel's file creation](read-paths.md#receipt-files) bounded the time.

| Option | Result |
|---|---|
| JSON lines, or a compressed archive | Not built. They remove the cost of files, but verification still walks one path per receipt |
| The `ProvenResults` of each block, restricted to the run's results | Chosen. `verify --extract` turns it into single receipts |

With `--receipt-file`, 200,000 trades of an agent took 2.8 s and 22.4 MB, and `verify` took 0.34 s. That is one run on 32 busy vCPU, with
3 of 4 validators.
