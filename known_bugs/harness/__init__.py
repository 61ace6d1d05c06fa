"""The networks of processes that the scripts of the open bugs run."""
