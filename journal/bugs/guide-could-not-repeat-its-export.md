# The guide for evidence could not repeat its export

The manual's test hung once on a busy host. The guide says to repeat `evidence export` if it finds nothing yet, and that command refuses to replace its own file.

**Fix.** The guide deletes the file first.

**Test.** `commands_of_each_guide_print_what_it_shows`, whenever the first export precedes the evidence.
