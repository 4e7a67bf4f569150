# A reference with a lower-case look-alike was credited twice

Found by a tester (a model). `inv-2001` and the same text with a Greek nu were both applied, and so were `Bern` and `Bem`.

**Cause.** The canonical form takes the upper case before the skeleton, and the upper case of nu looks like `N`.

**Fix.** Rules version 3 records three more forms, two of which take skeletons first. One form for both would make `N` equal to `V`. They
also map `M` to `RN`, or a reference that differs in both case and a look-alike would pass. Earlier payments get them once their references
are [revealed](bug-legacy-payment-credited-twice.md), and new payments wait for that.

**Failed attempts.** A second tester (a model) broke the first version twice. With one added form, `Bem` and an em dash passed together. And
payments of version 2 held back no new one, so a look-alike passed in the first second after the upgrade.

**Cost.** One to three more records per payment, and references that differ only in `M` and `RN` collide.

**What stays open.** A reference passes if it needs one Greek or Cyrillic letter read by its upper case and another by its lower-case
look-alike, as `ΑΘΗΝΑ-inv` in lower case with a nu for the `v`.
`a_reference_with_one_letter_as_a_case_variant_and_as_a_look_alike_is_a_duplicate` is an expected failure.

**Test.** `a_lower_case_look_alike_is_a_duplicate_from_version_3` failed before the fix.
