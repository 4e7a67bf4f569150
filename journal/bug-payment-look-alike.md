# A reference with a lower-case look-alike was credited twice

Found by a tester (a model). `inv-2001` and the same text with a Greek nu were both applied, and so were `Bern` and `Bem`.

**Cause.** The canonical form takes the upper case before the skeleton, and the upper case of nu looks like `N`.

**Fix.** Rules version 3 records three more forms, two of which take skeletons first. One form for both would make `N` equal to `V`. They
also map `M` to `RN`, or a reference that differs in both case and a look-alike would pass. Earlier payments get them once their references
are [revealed](bug-legacy-payment-credited-twice.md), and new payments wait for that.

**Failed attempts.** A second tester (a model) broke the first version twice. With one added form, `Bem` and an em dash passed together. And
payments of version 2 held back no new one, so a look-alike passed in the first second after the upgrade.

The three forms also missed a reference that needs one letter read by its upper case and another by its look-alike, as `ΑΘΗΝΑ-inv` in lower
case with a nu for the `v`. We computed the transitive closure of case and look-alike over all of Unicode, to get one form. It equates `0`, `6`,
`B` and `C`, and also `7`, `E`, `R`, `T`, `U` and `Y`, so it would refuse invoice 16 after invoice 10, even if only Greek and Cyrillic references used it.

**Second fix.** The ledger records every combination of the forms of a reference's characters. That is exact, and an ASCII reference has one.
A reference with over 1,024 gets `limit_reached`. It takes more than ten letters such as `ν`, `η` or `г`, or about 40 letters of Greek.

**Cost.** One to four more records for most payments, and up to 1,027. References that differ only in `M` and `RN` collide. Operators shorten a long Greek reference.

**What stays open.** A reference beyond that limit that was recorded before the upgrade has only the three forms.
`a_combination_of_a_revealed_reference_beyond_the_limit_is_a_duplicate` is an expected failure.

**Tests.** `a_lower_case_look_alike_is_a_duplicate_from_version_3` and `a_reference_with_one_letter_as_a_case_variant_and_as_a_look_alike_is_a_duplicate`
failed before their fixes. `every_character_shares_a_form_with_its_cases_and_their_look_alikes` covers all of Unicode.
