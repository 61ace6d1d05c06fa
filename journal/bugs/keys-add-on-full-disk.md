# `keys add` fails if the data directory is full

A model suspected this from the code: the command first writes the new key's marker to the data directory, and fails if it cannot.

The refusal stays. The key file is unchanged, and a node cannot run on a full disk either. A key that was added without its marker could not resume a
stopped chain. The error now says that no key was added, and what is needed.

`keys_add_changes_no_key_if_it_cannot_write_the_data_directory` shows it with a path that cannot be written.
