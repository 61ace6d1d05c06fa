# `pay` paid 1 for the row `ACCOUNT,1,000,`

A model tester wrote an amount with a thousands separator and an empty reference. The command paid 1 with the reference `000`, and exited with 0.

**Cause.** The parser ignored empty surplus fields, because spreadsheets pad rows. But they pad the header too.

**Fix.** A row may not have more fields than the header. The same tester's two smaller finds are fixed with it: `+5` is refused, and a byte order mark stays if it begins a reference.

`ACCOUNT,1,000` under a header of three columns is a valid row, which no parser can refuse.

**Cost.** A second tester showed that a journal of 0.6.0 does not continue with a file that only the old rules accept. The error names the line to correct. Continuing would finish paying the wrong amounts.

**Tests.** `an_invalid_file_is_refused_with_its_line_and_cause` and `a_reference_in_the_first_column_keeps_a_byte_order_mark`.
