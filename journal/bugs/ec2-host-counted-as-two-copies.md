# Two buckets of one server on EC2 counted as two copies

**Found by** a model tester, who reviewed the [rules for copies](../decisions/what-counts-as-a-copy.md).

**Symptom.** With MinIO under an EC2 machine's public name, the node pruned into two of its buckets, and the loss of that server lost 65,536 entries.

**Cause.** Every host below `amazonaws.com` was taken for Amazon S3.

**Fix.** Only the forms of S3's own endpoints are exempt. `localhost`, `127.0.0.1` and `[::1]` are one host, all virtiofs and 9p mounts are one disk, and eCryptfs may be on any disk.

**Test.** `only_the_endpoints_of_s3_are_no_server`, `the_names_of_the_loopback_address_are_one_server` and `stacked_file_systems_and_directories_of_the_host_are_not_independent`.

**Cost.** Two buckets at an S3 endpoint of another form count once, with a reason.
