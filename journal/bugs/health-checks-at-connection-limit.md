# At the connection limit, health checks got 429 without the `handoff-*` headers

Model testers held 4,096 connections, with three Rust clients or with idle sockets. Each further connection was served by a router
that refused every path, and that lacked the middleware that inserts the headers.

Those connections now get the ordinary router behind a filter, which passes `/health/*` and `/metrics`. The connection inserts the
headers, so refusals and preflight responses have them too. `connection_limit_exempts_health_checks_and_its_refusal_has_the_headers` shows it.

At most 256 connections above the limit are served at a time, each for 1 s. A health check beyond those is still closed unanswered.
