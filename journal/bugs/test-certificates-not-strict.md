# Python 3.13 refused the certificates of a test deployment

Found by a tester (a model). Every call failed with `Missing Authority Key Identifier`.

**Cause.** The certificates lacked that extension and the root its key usage, and Python 3.13 verifies strictly.

**Fix.** `deploy` writes both. Existing certificates stay as they are.

**Cost.** None: the certificates have two more extensions. An existing test deployment needs new ones for Python 3.13.

**Test.** `certificates_have_the_extensions_that_rfc_5280_requires`. It fails without the fix.
