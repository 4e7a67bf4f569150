# Python refused ordinary values with built-in exceptions, and ignored the system's CA directory

**Found** by testers (models). A numeric height and the CA directory had worked with `d178784`.

| Symptom | Cause | Fix |
|---|---|---|
| A `Decimal` or a NumPy integer as `verified_height` raised `TypeError` in the first call | It went to `json.dumps` unconverted | Every height and timeout is converted where it is passed, or raises `InvalidValueError`. So does a value that is no `Trade` |
| A `pendulum.DateTime` raised `AttributeError` in `Trade` | Its differences have their own `divmod` | A subclass is copied into a plain `datetime`, with its `fold` |
| `dataclasses.asdict` failed on a resolution | It copies each field, and the result's proof lives in Rust | The proof is copied as its receipt |
| Every call failed with `UnknownIssuer` if the CA was only in OpenSSL's directory | `get_ca_certs` omits what OpenSSL loads on demand | The default roots include the files there that have a hashed name, as OpenSSL trusts no others |

**Cost.** The first client of a process reads the CA directory, which took 30 ms on Debian. `asdict` builds each receipt.

**Tests.** `test_arguments.py` and `test_default_roots_include_the_hashed_files_of_the_ca_directories`.
