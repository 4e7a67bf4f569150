# A change to validators without a safety record halted the chain

A tester (a model) started new validators without `init`, and replaced three of four with them. Such a validator signs no status, so none could recover.

The producers' check asked only about keys. A validator that started without a record now refuses it until it has recovered. The cost is that such a validator does not count towards the checked quorum.

The same tester found that the manual allowed a restore of a whole network with too few records. It now names the number, and `init` for the others.

Test: `blocks_continue_until_the_added_validator_runs_with_a_safety_record_at_its_address`.
