# A malformed key file put its seed into the status

A model tester found this. With `seeds` written as one string of grouped digits, `/v1/status` and the log had all 64 digits.

**Cause.** The parser quotes its input, and the redaction removed only runs of 16 or more characters.

**Fix.** The error has the line, the column and the expected format, and no text from the parser. It no longer names the wrong field.

**Test.** `key_file_errors_omit_a_seed_whose_digits_are_grouped` shows it.
