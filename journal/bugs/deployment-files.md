# The deployment files had unsafe defaults

Model testers found these in 0.5.0, the first two by reading systemd's manual.

| Fault | Fix | Rejected |
| --- | --- | --- |
| `After=time-sync.target` waits for nothing unless a wait service is enabled | The unit wants `systemd-time-wait-sync.service`, which reads the kernel's state and so works with any time daemon that sets it | `chrony-wait.service` exists only with chrony |
| A key volume that is mounted late causes exit code 3, which was never restarted | Both units restart after 3. `RequiresMountsFor` covers the default data directory | `RequiresMountsFor` alone: the unit cannot know the key's path |
| nginx served `/metrics`, and had no limits | 404 for `/metrics`. Each address has 200 requests/s, a burst of 400, and 128 open requests. Its 429 has the API's body, so clients back off | A rate alone: one address could still hold all 256 heartbeat streams |
| One missing validator of four fired three alerts on each scraped node | Alerts about the chain take the maximum over `instance`. `HandoffFewPeers` compares a node with the best connected one | The minimum: a node that has just started would reset the alert |
| A key file with mode 0440, as Kubernetes mounts a secret, was refused | The group may read a key file that root owns, also the relayer's | Any group: a user's primary group is often shared |

**Costs.** A host whose clock never synchronizes does not start its node. An invalid file is retried every 2 s, or every second by the signer. One missing validator with a sixth of
the stake still fires two alerts in all: the warning names it, and the critical one gives the stake. With a single scraped node, `HandoffFewPeers` never fires.

**Tests.** `deploy/test/nginx.e2e.ts`, `deploy/test/alerts.yml`, `a_group_may_read_a_key_file_only_if_root_owns_it` and
`systemd_restarts_a_node_whose_key_file_is_not_mounted_yet`. The last only compares the exit code with the units. They were checked with `systemd-analyze verify`, and have not run under systemd.
