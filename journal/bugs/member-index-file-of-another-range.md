# A file of the member index could hide a member's trades

**Found** by reading, by a model. If a file held the content of another range of heights, as a lost write or a wrong copy can leave it, a statement omitted every trade of a member that had none in that other range.

**Cause.** Each value repeats its range under its checksum, but the table's directory does not. A key that was absent from it meant no results, and no value was read.

**Fix.** Opening a part also reads the id of its last block and its shortest member's value. Both must name the file's range, or the part is deleted and built again.

**Cost.** Two short reads per opened part.

**Test.** `member_index::file_with_the_content_of_another_range_hides_no_result`.
