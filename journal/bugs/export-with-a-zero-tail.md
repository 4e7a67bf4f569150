# An export could not continue after a tail of zeros

**Found** by a tester (a model). After a simulated power loss, every `audit export` failed with a damaged record. The new test also showed that a
record whose last bytes were zeros still decoded and was kept.

**Cause.** Only a short file counted as torn.

**Fix.** A record that reaches into the zeros at the end of the file is kept only if it decodes and its signatures verify. Damage before other data is
still an error that changes nothing. A header that ends early or in zeros is completed if its other bytes are those of this chain's header.

**Cost.** None.

**Test.** `export_continues_after_a_tail_of_zeros` fails without the fix.
