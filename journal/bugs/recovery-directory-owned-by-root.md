# `recover report` created a data directory that root owned

A model tester ran `recover report` as root for another user's node without a data directory. The new directory belonged to root.

The storage layer created it, and the files then inherited that owner. The command now creates it as the other commands do, with the owner of its parent.

`a_report_gives_a_new_data_directory_the_owner_of_its_parent` shows it when root runs it.
