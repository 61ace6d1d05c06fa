# `submit` printed fewer results than files, and named none

**Symptom.** A model tester ran `submit a.json b.json c.json --field position`, where `b.json` expired too late. It printed two lines, so a script would take
the position of `c.json` for that of `b.json`. With `--json`, errors came after all results, and no line named a file.

**Cause.** Results went to standard output as they arrived, and errors were collected for the end, where the last one became the command's error.

**Fix.** `Output::print_input_result` prints exactly one result for each input, which includes its error, and the command then returns only an exit code. With
several files, `--field` prefixes the name as `grep` does. A prefix for one file too would have broken `POSITION=$(handoff submit FILE --field position)`, which the
manual shows. A file that is invalid before the submission still fails the whole command, with its name and with nothing sent.

**The same mistake.** No other command has a result for each input. Of those that combine several files, `genesis finalize`, `genesis deal`, `recover` and `export`
named the file at fault. `genesis spec` named only the account of an invalid key proof, and `submit` named no file for a failed reachability check. Both do now.

**Test.** `each_submitted_file_has_one_named_result_in_every_output_mode` and `an_invalid_registration_is_reported_with_its_file`.
