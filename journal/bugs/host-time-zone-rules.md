# Statements and local times depended on the host's tzdata

**Found** by a tester (a model). Two validators with different rules for Asia/Almaty returned different statements for one height.

**Cause.** `TimeZone::get` prefers the system's database to the bundled one.

**Fix.** `parse_time_zone` uses only the bundled database, for statements and for `submit --time-zone`.

**Cost.** A change of a zone's rules needs a new build. `localtime` is no longer a zone.

**Test.** `time_zone_rules_are_not_those_of_the_host` fails without the fix.
