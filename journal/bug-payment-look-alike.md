# A reference with a lower-case look-alike was credited twice

Found by a tester (a model). `inv-2001` and the same text with a Greek nu were both applied, and so were `Bern` and `Bem`.

**Cause.** The canonical form takes the upper case before the skeleton, and the upper case of nu looks like `N`.

**Fix.** Rules version 3 records a second form, which takes the skeleton first. One form for both would make `N` equal to `V`. The second
form also maps `M` to `RN`, or a reference that differs in both case and a look-alike would pass. Earlier payments get it once their
references are [revealed](bug-legacy-payment-credited-twice.md), and until then keep their old keys.

**Cost.** One more record per payment, and references that differ only in `M` and `RN` collide.

**Test.** `a_lower_case_look_alike_is_a_duplicate_from_version_3` failed before the fix.
