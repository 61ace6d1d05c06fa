# `recover apply` refused a copied data directory

A model tester replaced lost disks by copies of a directory that had already written a report. `apply` then refused valid reports.

The copies shared one nonce, and `apply` took the first report with it, whoever had written it. It now selects the report by the node's keys, and then
compares the nonce.

`apply_can_be_repeated_also_on_a_copied_directory` shows it.
