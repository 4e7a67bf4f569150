# A reference with a lower-case look-alike was credited twice

Found by a tester (a model). `inv-2001` and the same text with a Greek nu were both applied, and so were `Bern` and `Bem`.

**Cause.** The canonical form takes the upper case before the skeleton, and the upper case of nu looks like `N`.

**First fix.** Three more recorded forms, two of which take skeletons first. One form for both would make `N` equal to `V`. They
also map `M` to `RN`, or a reference that differs in both case and a look-alike would pass. Earlier payments get them once their references
are [revealed](legacy-payment-credited-twice.md), and new payments wait for that.

**Failed attempts.** A second tester (a model) broke the first version twice. With one added form, `Bem` and an em dash passed together. And
payments of version 2 held back no new one, so a look-alike passed in the first second after the upgrade.

The three forms also missed a reference that needs one letter read by its upper case and another by its look-alike, as `ΑΘΗΝΑ-inv` in lower
case with a nu for the `v`. We computed the transitive closure of case and look-alike over all of Unicode, to get one form. It equates `0`, `6`,
`B` and `C`, and also `7`, `E`, `R`, `T`, `U` and `Y`, so it would refuse invoice 16 after invoice 10, even if only Greek and Cyrillic references used it.

**Second fix.** The ledger recorded every combination of the forms of a reference's characters, up to 1,024. A reviewing tester (a model) showed that it refused honest
payments. `ΤΠΥ Η-101` and `ΤΠΥ Ν-101` shared the form `N`, `Б` equalled `6`, and a Greek reference of 35 letters exceeded the limit. A revealed reference
beyond the limit was not covered, and one transaction could add 256,000 records. Another tester (a model) showed that the reveal of 300 Greek references then
took 1 s per build, and held up all trades on two cores for over 90 s.

**Fix.** Resemblance is not transitive, so the ledger compares texts instead of hashes. It stores the references as a prefix tree with one record per character, and
searches the branches whose forms match. That needs no limit, and allows two rules that a hash cannot express: different letters of one alphabet never
match, and a look-alike of the lower case counts only if the case has changed. The same reviewing tester showed that the first rule also kept `Ы` from `ЬI`, so it now applies only
to forms that end together (`a_letter_is_a_duplicate_of_two_characters_that_start_with_another_letter`).

**Cost.** Up to 101 records for a payment, fewer with shared prefixes. `Θ` and `Ο`, which rules version 2 equated, are now distinct. `З` still equals `3`.

**Tests.** `a_lower_case_look_alike_is_a_duplicate_from_version_3`, `a_reference_with_one_letter_as_a_case_variant_and_as_a_look_alike_is_a_duplicate`,
`references_that_differ_in_one_letter_of_an_alphabet_are_distinct`, `references_with_any_number_of_ambiguous_letters_stay_distinct`,
`a_mix_of_the_forms_of_a_revealed_reference_is_a_duplicate` and `a_revealed_reference_adds_at_most_one_record_per_character` failed before their fixes.
`every_character_resembles_its_cases_and_their_look_alikes` covers all of Unicode.
